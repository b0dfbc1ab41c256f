#include "record/order_check.h"

#include <algorithm>

namespace emberline {

using fmt::underlying;

namespace {

std::string content_of(const DeliveryRow& row) {
    return row.command == mesh_entry ? fmt::format("the mesh's entry {:016x}", row.digest)
                                     : fmt::format("command {}", row.command);
}

}  // namespace

OrderCheck::OrderCheck(const Record& record)
    : record_(record),
      progress_(record.scenario.nodes.size()),
      order_(record.commands.size()),
      indexes_(record.commands.size()) {
    for (const Fault& fault : record.scenario.faults) {
        if (fault.kind == FaultKind::wipe || fault.kind == FaultKind::rollback) {
            for (const NodeId id : fault.nodes) {
                progress_[record.scenario.index_of(id)].disk_losses.push_back(&fault);
            }
        }
    }
}

void OrderCheck::see(const Sighting& sighting) {
    check_content(sighting);
    check_agreement(sighting);
    check_sequence(sighting);
}

void OrderCheck::check_content(const Sighting& sighting) {
    const DeliveryRow& row = sighting.row;
    const auto complain = [&](std::string_view what) {
        forks_.add("node {} delivered at index {} {}", underlying(row.node), row.index, what);
    };
    if (row.command == mesh_entry) {
        return;
    }
    if (!sighting.command) {
        complain("a command that nobody submitted");
        return;
    }
    const CommandRow& command = record_.commands[*sighting.command];
    if (row.digest != command.digest) {
        complain(fmt::format("other bytes than were submitted as command {}", command.id));
    } else if (row.at < command.submitted) {
        complain(fmt::format("command {} before it was submitted", command.id));
    } else if (command.refused) {
        complain(fmt::format("command {}, which its console had refused", command.id));
    }
}

void OrderCheck::check_agreement(const Sighting& sighting) {
    const DeliveryRow& row = sighting.row;
    if (sighting.command) {
        LogIndex& index = indexes_[*sighting.command];
        if (index == 0) {
            index = row.index;
        } else if (index != row.index) {
            missteps_.add("node {} delivered command {} at index {}, though it is also at index {}",
                          underlying(row.node), row.command, row.index, index);
        }
    }
    if (row.index == order_.size() + 1) {
        order_.emplace_back();
    }
    // An index beyond that needs a skip, which is caught.
    if (row.index == 0 || row.index > order_.size()) {
        return;
    }
    std::optional<DeliveryRow>& first = order_[row.index - 1];
    if (!first) {
        first = row;
    } else if (first->command != row.command || (row.command == mesh_entry && first->digest != row.digest)) {
        forks_.add("index {} is {} at node {}, but {} at node {}", row.index, content_of(*first),
                   underlying(first->node), content_of(row), underlying(row.node));
    }
}

void OrderCheck::check_sequence(const Sighting& sighting) {
    const DeliveryRow& row = sighting.row;
    Progress& progress = progress_[sighting.node];
    const bool rebooted = row.boot > progress.last.boot;
    LogIndex lowest = progress.last.index + 1;
    LogIndex highest = lowest;
    if (rebooted && lost_disk(progress, FaultKind::rollback, row.at)) {
        lowest = 1;
        highest = progress.highest + 1;
    } else if (rebooted && lost_disk(progress, FaultKind::wipe, row.at)) {
        lowest = highest = 1;
    }

    if (row.at < progress.last.at || row.boot < progress.last.boot) {
        missteps_.add("node {}'s delivery of index {} is dated before its previous one", underlying(row.node),
                      row.index);
    } else if (row.index < lowest) {
        missteps_.add("node {} delivered index {} again at {:.3f} s", underlying(row.node), row.index,
                      to_seconds(row.at));
    } else if (row.index > highest) {
        missteps_.add("node {} skipped to index {} at {:.3f} s, when index {} was due", underlying(row.node),
                      row.index, to_seconds(row.at), highest);
    }
    progress.last = row;
    progress.highest = std::max(progress.highest, row.index);
}

// Whether the node met such a fault between its last delivery and `before`.
bool OrderCheck::lost_disk(const Progress& progress, FaultKind kind, TrueTime before) {
    return std::ranges::any_of(progress.disk_losses, [&](const Fault* fault) {
        return fault->kind == kind && fault->until > progress.last.at && fault->at <= before;
    });
}

LogIndex OrderCheck::final_prefix(std::size_t node) const {
    const Progress& progress = progress_[node];
    return lost_disk(progress, FaultKind::wipe, record_.scenario.duration) ? 0 : progress.last.index;
}

}  // namespace emberline
