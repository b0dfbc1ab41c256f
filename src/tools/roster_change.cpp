#include "tools/roster_change.h"

#include <fmt/format.h>

#include "cli/frame/wording.h"
#include "tools/field_check.h"

namespace emberline {
namespace {

OrderDesk reach_console(const OrderDeskOptions& options) {
    try {
        return OrderDesk{options};
    } catch (const CommandFailure& failure) {
        throw CommandFailure(failure.code(), fmt::format("changes to the roster go through the log, so they "
                                                         "need a running console, by --data or --url: {}",
                                                         failure.what()));
    }
}

AdminHistory sign(const OrderDeskOptions& options, const OrderDesk& desk, const MeshRecords& records,
                  const Roster& roster, bool renames, const std::vector<NodeId>& retire) {
    const RegisterLock lock{options.folder};
    Register known = lock.read();
    desk.inform(known, records);
    // Orders count in sequence.
    if (const auto open = voided_after(known.history, static_cast<AdminNumber>(records.orders.size()));
        !open.empty()) {
        throw InputError(fmt::format(
            "the mesh lacks this register's order against {}: first see that through, by `revoke` with no id",
            listed(std::vector<NodeId>{open.begin(), open.end()})));
    }
    note_strangers(listed_units(options, desk), known);
    order_labels(roster, renames, records, known);
    order_retirements(retire, records, known);
    learn(records, known);
    lock.write(known);
    return known.history;
}

RosterChanged changes_after(std::size_t orders, const MeshRecords& records) {
    std::set<NodeId> renamed;
    std::set<NodeId> retired;
    std::optional<LogIndex> last;
    for (const auto& [index, bytes] : records.in_force) {
        const std::optional<UnitRecord> record = read_order_as<UnitRecord>(bytes);
        if (!record || record->number <= orders || (record->amended.empty() && record->retired.empty())) {
            continue;
        }
        last = index;
        for (const Amendment& amendment : record->amended) {
            renamed.insert(amendment.label.id);
        }
        for (const auto& [id, generation] : record->retired) {
            retired.insert(id);
        }
    }
    return {{renamed.begin(), renamed.end()}, {retired.begin(), retired.end()}, last};
}

}  // namespace

RosterChanged change_roster(const OrderDeskOptions& options, const Roster& roster, bool renames,
                            const std::vector<NodeId>& retire, Output& output) {
    OrderDesk desk = reach_console(options);
    desk.require_carrier(retire);
    MeshRecords before;
    const auto knows_roster = [&] {
        return desk.status().at("caught_up") == true && (before = desk.records()).is_whole;
    };
    const auto give_up = [&desk](std::string_view what) {
        throw CommandFailure(ExitCode::undecided,
                             fmt::format("{} {}\nRun this again, here or at any other console", what,
                                         printable(desk.status().value("summary", ""))));
    };
    if (!desk.wait_until(knows_roster, output)) {
        give_up("Nothing was signed, since this console has not caught up.");
    }
    AdminHistory history = sign(options, desk, before, roster, renames, retire);
    if (!desk.see_through(history, false, output)) {
        give_up("The change is signed, but not yet in force.");
    }
    const RegisterLock lock{options.folder};
    const MeshRecords after = desk.records();
    Register known = lock.read();
    desk.inform(known, after);
    lock.write(known);
    return changes_after(before.orders.size(), after);
}

}  // namespace emberline
