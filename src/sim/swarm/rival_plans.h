#pragma once

#include "sim/swarm/plot.h"

namespace emberline {

void add_rival_plans(Random& random, Plot& plot);
// That node posts the next plan that it knows of, with a random slot or two for each unit. False if it is not
// running, or does not know the time.
bool post_rival_plan(Mesh& mesh, NodeId planner, Random& random);

}  // namespace emberline
