# 12401. Bytes led to more bytes

Status: current

Area: checks and costs

**Who found it.** A forecast day at full size on 400 machines of one core.

**How it showed.** Three cycles put 208, 305 and 353 GB on the wire, and the cells with twins fell from 99% to 70%.

**Cause.** Bytes took cores from the steps, and the planner priced a byte by the cores that the steps had had. Relief chased the noise in the nodes' paces, and its moves added to that noise.

**Fix.** The price counts the cores that traffic has taken, and moves have a budget ([journal 12401](../12401-the-planner-fed-on-its-own-mistakes.md)).

**Test.** `bytes_that_take_processor_time_do_not_lead_to_more_bytes`.
