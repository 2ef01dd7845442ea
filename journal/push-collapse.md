# Bursts and collapses of pushes
