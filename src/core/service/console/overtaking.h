// What an urgent command does to an older routine one, so that this follows it at no unit.
//
// Each unit judges for itself whether it is in a zone, and the console's roster may be an old one. Where a
// function takes `is_outdated`, the console has heard that it is.
#pragma once

#include "core/service/console/command_book.h"

namespace emberline {

enum class Overtaking : std::uint8_t { spared, lost_some, lost_all };

// Takes the urgent command's targets away. A zone of an outdated roster takes none from a command to others.
Overtaking overtake(BookedCommand& routine, const BookedCommand& urgent, bool is_outdated);
void withdraw_all_targets(BookedCommand& routine);
// Whether overtake() could change it.
[[nodiscard]] bool may_overtake(const BookedCommand& routine, const BookedCommand& urgent, bool is_outdated);
// Adds the strangers to those that its entry leaves out. False if there is no room for them all.
bool leave_out_strangers(const BookedCommand& routine, Entry& entry);

// The units that some commands may reach.
class TargetReach {
public:
    explicit TargetReach(bool is_outdated) : is_outdated_(is_outdated) {}

    void add(const BookedCommand& command);
    [[nodiscard]] bool may_meet(const BookedCommand& command) const;

private:
    [[nodiscard]] bool may_reach_any(const BookedCommand& command) const;

    bool is_outdated_;
    bool has_all_ = false;
    std::set<NodeId> units_;
};

}  // namespace emberline
