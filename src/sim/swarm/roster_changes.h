// The fault search's changes of the roster, and the commands by name and zone that cross them.
#pragma once

#include "sim/roster_check.h"
#include "sim/swarm/revocations.h"

namespace emberline {

// Gives the units names and zones too.
void add_roster_changes(Random& random, Plot& plot);

class RosterChanges {
public:
    RosterChanges(const Plot& plot, Mesh& mesh, Watch& watch, Revocations& revocations, Seed seed);

    // False if it could not be played. `afford_wipe` says whether the voters can bear the loss of that unit's
    // disk.
    bool play(const Twist& twist, const std::function<bool()>& afford_wipe);
    void check_senders();

private:
    // Moves it to other zones, or trades its name with another unit's. Now and then it moves all of them.
    void relabel(NodeId unit);
    // A new unit with an empty disk takes the place of one that is running.
    void swap(NodeId unit);
    void command_at(NodeId console);

    Mesh& mesh_;
    Watch& watch_;
    Revocations& revocations_;
    Random random_;
    RosterCheck check_;
    std::vector<UnitLabel> labels_;  // as the register has them, in the order of the mesh's nodes
};

}  // namespace emberline
