# 200,000 schedules

`tools/sweep.sh` ran on aa8d687, on 20 machines of 8 cores, for about 24 core-hours. One shard was cut off near its end, so between
190,001 and 200,000 schedules ran. 51 failed. None had a fork, a wrong sum, a double credit or an exposed update.

## Panics and slow closes

## Check-ins after a stall

## Updates without credit

## Updates without a receipt
