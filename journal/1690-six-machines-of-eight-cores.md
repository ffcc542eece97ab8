# 1690. Six machines of eight cores

Status: current

## The questions

A capped link on one box costs no processor time, and keeps its speed under load. Links between VMs are tunnels, and may do neither.

1. What does such a link carry, with one connection and with several, beside idle and busy cores, and at what cost?
2. With 48 shares, does a calm cycle take at most half of bce1a305's time, with no node declared late and no voter replaced?
3. What limits a cycle then?
