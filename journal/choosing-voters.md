# Choosing and replacing voters

Nobody knows the field, every notice crosses the whole mesh, and a voter's silence may only mean that the transport is saving airtime.

## Who is lost

Replacing a voter as soon as its mark lags would replace live ones. So a source first posts a call, and a live voter answers it: a wrong guess costs two notices and no view.

At light load the transport hurries only five voters' marks, and the other four trail by up to a minute. Always waiting for 60 parcels or 90 s was built first, and failed the story in which
a fire takes a voter every 15 s. The long wait now applies only where trailing is seen: four voters behind at once, or one that is behind and yet advances.
Even so, a simulated fire at one command a second took five voters before any was replaced. Spare voters were then measured to trail by 17 s at most, so the long wait is 18 s, and a
new view no longer restarts it.

An idle mesh sends no marks, so it has a pulse. A heartbeat from each voter would be nine floods where the pulse is one.

## Who takes the seat

Hundreds are eligible, and a fixed chance of offering is either an implosion in a large mesh or a long wait in a small one. The chance starts at 1 in 2,048 and doubles every 0.6 s. In the
story with 200 nodes, no more than 10 notices stand at once. Restarting that delay at each new call starved a spreading fire of volunteers, so it now runs on, and offers outlast calls.

## Moving founders inwards

Founders drawn by lot were 7.7 hops apart on average on the reference field. Three rules were run on `idle`, with 600 nodes:

| rule | outcome |
| --- | --- |
| move any voter that a relay would beat by 1.5 hops | never settled: 8 plans of moves in 5 minutes. Distances to a new voter read as high as 28 hops until routes were learnt, so newcomers were moved again |
| move only founders | about 5.4 hops apart, but the last moves came 4 to 7 minutes after boot on two fields of three |
| only founders, in two rounds | about 6 hops apart, and done within 85 s of boot. Chosen |

The first two were not committed. Two volunteers cannot measure the distance between them, so each offer lists its hops to the nine voters, and two are taken together only
if some entry differs by three.
