#include "tools/roster_change.h"

#include <fmt/format.h>

#include "cli/frame/wording.h"
#include "cli/operate/log_source.h"
#include "tools/field_check.h"

namespace emberline {
namespace {

AdminHistory sign(const OrderDeskOptions& options, const OrderDesk& desk, const MeshRecords& records,
                  const Roster& roster, bool renames, const std::vector<NodeId>& retire) {
    const RegisterLock lock{options.folder};
    Register known = lock.read();
    desk.inform(known, records);
    // Orders count in sequence.
    if (const auto open = revoked_after(known.history, static_cast<AdminNumber>(records.orders.size()));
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

// An order to go on may have given them up, and a unit that is dead by now cannot send its own again.
bool restore_enrolments(OrderDesk& desk, const Register& known, Output& output) {
    const auto has_all = [&] {
        const std::vector<Bytes> lost = lost_enrolments(desk.records(), known);
        if (desk.status().at("orders").at("carrying") == false) {
            std::ranges::for_each(lost, [&](const Bytes& record) { desk.hand_over(record); });
        }
        return lost.empty();
    };
    return desk.wait_until(has_all, output);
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
            if (!record->retired.contains(amendment.label.id)) {
                renamed.insert(amendment.label.id);
            }
        }
        for (const auto& [id, generation] : record->retired) {
            retired.insert(id);
        }
    }
    return {{renamed.begin(), renamed.end()}, {retired.begin(), retired.end()}, last};
}

}  // namespace

OrderDesk reach_console(const OrderDeskOptions& options) {
    try {
        return OrderDesk{options};
    } catch (const CommandFailure& failure) {
        throw CommandFailure(failure.code(), fmt::format("changes to the roster go through the log, so they "
                                                         "need a running console, by --data or --url: {}",
                                                         failure.what()));
    }
}

RosterChanged change_roster(const OrderDeskOptions& options, OrderDesk& desk, const Roster& roster,
                            bool renames, const std::vector<NodeId>& retire, Output& output) {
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
    before.shown = read_directory(options.node);
    AdminHistory history = sign(options, desk, before, roster, renames, retire);
    if (!desk.see_through(history, false, output)) {
        give_up("The change is signed, but not yet in force.");
    }
    if (!restore_enrolments(desk, desk.known(), output)) {
        give_up("The mesh lacks units that it once had.");
    }
    RosterChanged changed = changes_after(before.orders.size(), desk.update_register());
    const auto is_retired = [&](NodeId voter) {
        return std::ranges::count(retire, voter) + std::ranges::count(changed.retired, voter) > 0;
    };
    const auto have_left = [&] {
        return std::ranges::none_of(desk.status().at("voters").get<std::vector<NodeId>>(), is_retired);
    };
    if (!have_left() && !desk.wait_until(have_left, output)) {
        give_up("Leave the retired units on: they vote until most of the other voters answer.");
    }
    return changed;
}

bool enrol_returning_units(const OrderDeskOptions& options, OrderDesk& desk, Output& output) {
    const bool has_all = restore_enrolments(desk, read_register(options.folder), output);
    desk.update_register();
    return has_all;
}

}  // namespace emberline
