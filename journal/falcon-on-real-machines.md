# `falcon` on real machines

## The question

On 0.4.0, [three quarters of a wave missed its notice](release-on-many-machines.md#the-wave) on real machines, though every leaver handed over in the simulator, and `best` took up to a second.
The handover has since been changed, and transfers have a scheduler. The simulator again says that all is well, but it charges little CPU, and one machine cannot hold 313 peers with 10,000 evaluators.

**Does every leaver now hand over, and what does `best` take through the loss and the wave?** The run repeats the second one of 0.4.0: 36 machines of 4 cores, slept evaluations, full weights, and 9.8 s for leaving.

That run filled the cores of the three machines with the most evaluators, and its misses gathered there. So a second question: **are the misses the rig's or the ring's, and did 0.5.0 have them?** Both versions run in turn on 60 machines of 8 cores.
