# One distribution for the ring

## The problem

On a lunar lander with 2,132 weights, `minimize` reached no useful policy, where a plain evolution strategy did. Islands keep only winners, and in a noisy search those are lucky draws. A strategy learns from every score, but needs one state that all cores draw from.
