# 12402. The forecast day against 0.3.0

Status: measured
