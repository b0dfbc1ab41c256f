// IP links in the fault search.
#pragma once

#include "core/base/random.h"
#include "scenario/scenario.h"

namespace emberline {

// Before the plot is drawn, since it may add a valley that no radio reaches.
void add_ip_links(Random& random, Scenario& scenario);
// Once the run's length is known. They have all ended by then.
void add_link_outages(Random& random, Scenario& scenario);

}  // namespace emberline
