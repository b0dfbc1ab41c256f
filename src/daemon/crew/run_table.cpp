#include "daemon/crew/run_table.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/service/command/topics.h"
#include "daemon/crew/plans.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t entries_kept = 1024;

// Gravest first.
enum class Progress : std::uint8_t {
    not_sent,
    failed,
    disputed,
    overtaken,
    no_word,
    no_report,
    waiting,
    called_off,
    done
};
constexpr std::array<std::string_view, 9> progress_names{
    "not sent", "failed", "disputed", "overtaken", "no word", "no report", "waiting", "called off", "done"};

// In a large zone only the first failures have their reasons.
Progress progress_of(ReceiptState receipt, std::string_view reason, bool is_early, bool is_called_off) {
    const bool may_be_call_off = reason.empty() || reason == "called off" || reason == "superseded";
    switch (receipt) {
        case ReceiptState::unknown:
            return Progress::no_word;
        case ReceiptState::delivered:
            return is_early ? Progress::waiting : Progress::no_report;
        case ReceiptState::done:
            return Progress::done;
        case ReceiptState::disputed:
            return Progress::disputed;
        case ReceiptState::failed:
            return is_called_off && may_be_call_off ? Progress::called_off : Progress::failed;
        case ReceiptState::cancelled:
            break;
    }
    return is_called_off ? Progress::called_off : Progress::overtaken;
}

Document time_or_null(std::optional<DayTime> time) {
    return text_or_null(time ? utc_text(*time) : "");
}

Duration start_of(const Entry& entry) {
    const double start_s = start_for(instruction_of(entry), no_node, "").value_or(0);
    return std::chrono::round<Duration>(
        std::chrono::duration<double>{std::min<double>(start_s, start_max_s)});
}

}  // namespace

void RunTable::Cell::learn(ReceiptState news, const std::string& its_reason) {
    // A unit's report outranks the log's word that another command holds.
    const auto rank = [](ReceiptState state) {
        const bool is_cancelled = state == ReceiptState::cancelled;
        return std::pair{is_cancelled ? ReceiptState::delivered : state, is_cancelled};
    };
    receipt = std::ranges::max(receipt, news, {}, rank);
    reason = reason.empty() ? its_reason : reason;
    if (receipt == ReceiptState::done && was_open && !heard) {
        heard = std::chrono::floor<DayTime::duration>(std::chrono::system_clock::now());
    }
    was_open = was_open || receipt < ReceiptState::done;
}

RunTable::Cells& RunTable::cells_of(const Entry& entry) {
    const auto [known, is_new] = known_.try_emplace(entry.hash);
    if (!is_new) {
        return known->second;
    }
    oldest_first_.push_back(entry.hash);
    if (oldest_first_.size() > entries_kept) {
        known_.erase(oldest_first_.front());
        oldest_first_.pop_front();
    }
    const RosterLog& roster = host_.node().roster();
    for (const NodeId unit : entry.zone ? roster.members(entry) : entry.targets) {
        if (owes_report(entry, unit, roster.label_at(unit, entry.index).kind)) {
            known->second[unit] = {.was_open = entry.index > logged_before_};
        }
    }
    return known->second;
}

void RunTable::note(const CommandUpdate& update) {
    const std::optional<Entry> entry = update.index ? host_.unchecked_entry(*update.index) : std::nullopt;
    for (const Receipt& receipt : entry ? std::span{update.receipts} : std::span<const Receipt>{}) {
        if (Cells& cells = cells_of(entry.value()); cells.contains(receipt.target)) {
            const auto reason = update.reasons.find(receipt.target);
            cells[receipt.target].learn(receipt.state, reason == update.reasons.end() ? "" : reason->second);
        }
    }
}

void RunTable::refresh(const Run& run) {
    const auto learn = [this](const auto& each) {
        for (auto& [unit, cell] : cells_of(each.second)) {
            const LastCommand last = host_.node().fate_of(each.second, unit);
            cell.learn(last.receipt, last.reason);
        }
    };
    std::ranges::for_each(run.sent, learn);
    std::ranges::for_each(run.call_offs, learn);
}

void RunTable::want_outcomes(const Run& run, Node& node, Instant now) {
    const auto want = [&](const auto& each) {
        const auto& [place, entry] = each;
        // A unit that has an early step has no more to say, until that is called off.
        const bool waits = may_be_early(entry, now) && !run.call_offs.contains(place);
        std::vector<Receipt> open;
        for (const auto& [unit, cell] : cells_of(entry)) {
            if (cell.receipt < (waits ? ReceiptState::delivered : ReceiptState::done) && !is_retired(unit)) {
                open.push_back({unit, cell.receipt});
            } else if (cell.receipt == ReceiptState::cancelled && !waits && !is_retired(unit) &&
                       may_be_safe(entry.topic, entry.payload)) {
                open.push_back({unit, ReceiptState::delivered});  // it may be carried out all the same
            }
        }
        node.want_outcomes(now, entry, open);
    };
    std::ranges::for_each(run.sent, want);
    std::ranges::for_each(run.call_offs, want);
}

// A step that the log lacks may still be on its way, to the units that it had when the run began, or has now.
RunTable::Cells RunTable::cells_of(const Run& run, std::size_t place) {
    Cells cells;
    for (auto [sent, end] = run.sent.equal_range(place); sent != end; ++sent) {
        for (const auto& [unit, cell] : cells_of(sent->second)) {
            if (!cells.contains(unit) || !is_superseded_at(sent->second, unit)) {
                cells[unit] = cell;
            }
        }
    }
    if (run.sent.contains(place)) {
        return cells;
    }
    try {
        for (const LogIndex index : {run.head.index, end_of_log}) {
            for (const NodeId unit : units_of(run.plan.steps.at(place), host_.node().roster(), index)) {
                cells[unit] = {};
            }
        }
    } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): a lost name overrides the step too
    }
    return cells;
}

bool RunTable::has_open(const Cells& cells) {
    return std::ranges::any_of(cells,
                               [](const auto& cell) { return cell.second.receipt < ReceiptState::done; });
}

bool RunTable::is_open(const Entry& entry) {
    return has_open(cells_of(entry));
}

Duration RunTable::surely_passed(const Entry& entry, Instant now) const {
    const Freshness age = host_.freshness(now, entry);
    const bool knows_wait = entry.waited_s != waited_unknown;
    const Duration wait = std::chrono::seconds{entry.waited_s};
    return std::max(age.since_stamp.value_or(knows_wait ? age.age_min - wait : Duration{}), Duration{});
}

bool RunTable::may_be_early(const Entry& entry, Instant now) const {
    return surely_passed(entry, now) < start_of(entry);
}

std::vector<NodeId> RunTable::overtaken_at(const Run& run, std::size_t place) {
    std::set<NodeId> lost;
    std::set<NodeId> stands;
    for (auto [sent, end] = run.sent.equal_range(place); sent != end; ++sent) {
        for (const NodeId unit : cells_of(sent->second) | std::views::keys) {
            (is_superseded_at(sent->second, unit) ? lost : stands).insert(unit);
        }
    }
    std::erase_if(lost, [&](NodeId unit) { return stands.contains(unit); });
    return {lost.begin(), lost.end()};
}

std::vector<NodeId> RunTable::to_call_off(const Run& run, std::size_t place) {
    std::vector<NodeId> units = may_act(run, place);
    std::erase_if(units, std::bind_front(&RunTable::is_retired, this));
    return units;
}

// A siren that has failed may have been interrupted, and sound on. A unit may carry out a superseded command.
std::vector<NodeId> RunTable::may_act(const Run& run, std::size_t place) {
    const Step& step = run.plan.steps.at(place);
    const bool lasts = step.topic == siren_topic && step.action != "stop";
    const bool is_unsafe = step.action == "open" || step.action == "sound";
    Cells cells = run.plan.is_test ? Cells{} : cells_of(run, place);
    std::erase_if(cells, [&](const auto& each) {
        const ReceiptState receipt = each.second.receipt;
        if (receipt >= ReceiptState::done && is_retired(each.first)) {
            return true;
        }
        return receipt == ReceiptState::cancelled ? is_unsafe : receipt >= ReceiptState::done && !lasts;
    });
    for (auto [call_off, end] = run.call_offs.equal_range(place); call_off != end; ++call_off) {
        for (const auto& [unit, cell] : cells_of(call_off->second)) {
            cells.erase(cell.receipt == ReceiptState::done ? unit : no_node);
        }
    }
    const auto units = cells | std::views::keys;
    return {units.begin(), units.end()};
}

Document RunTable::row(const Step& step, const Entry* entry, const Cells& cells, bool is_called_off,
                       Instant now) const {
    std::optional<DayTime> starts;
    if (const std::optional<DayClock::Date> date =
            entry != nullptr ? logbook_.date_of(*entry) : std::nullopt) {
        starts = date->time + std::chrono::round<DayTime::duration>(host_.on_machine_clock(start_of(*entry)) *
                                                                    host_.config().radio.slowdown);
    }
    const bool waits = entry != nullptr && may_be_early(*entry, now);
    const Progress if_unsent = is_called_off ? Progress::called_off : Progress::not_sent;
    std::map<Progress, std::size_t> counts;
    Document units = Document::array();
    for (const auto& [unit, cell] : cells) {
        const bool is_out_of_reach = is_called_off && cell.receipt < ReceiptState::done && is_retired(unit);
        const std::string reason = is_out_of_reach ? "it is retired, so no call-off reaches it" : cell.reason;
        const ReceiptState receipt = is_out_of_reach ? ReceiptState::failed : cell.receipt;
        const Progress progress =
            entry != nullptr ? progress_of(receipt, reason, waits, is_called_off) : if_unsent;
        ++counts[progress];
        units.push_back({{"node", unit},
                         {"name", text_or_null(host_.node().roster().name_at(
                                      unit, entry != nullptr ? entry->index : end_of_log))},
                         {"state", name_of(progress, progress_names)},
                         {"reason", text_or_null(progress == Progress::failed ? printable(reason) : "")},
                         {"done_by", time_or_null(progress == Progress::done ? cell.heard : std::nullopt)}});
    }
    std::vector<std::string> summary;
    for (const auto& [progress, count] : counts) {
        summary.push_back(fmt::format("{} {}", count, name_of(progress, progress_names)));
    }
    const Progress if_nobody = entry != nullptr ? Progress::failed : if_unsent;
    return {{"to", printable(step.to)},
            {"topic", printable(step.topic)},
            {"action", printable(step.action)},
            {"start_s", step.start_s},
            {"index", entry != nullptr ? Document(entry->index) : Document{}},
            {"starts", time_or_null(starts)},
            {"state", name_of(counts.empty() ? if_nobody : counts.begin()->first, progress_names)},
            {"summary", fmt::to_string(fmt::join(summary, ", "))},
            {"units", std::move(units)}};
}

Document RunTable::document(const Run& run, Instant now) {
    Document steps = Document::array();
    Document call_offs = Document::array();
    bool can_call_off = false;
    bool may_go_on = false;
    bool is_running = false;
    for (std::size_t place = 0; const Step& step : run.plan.steps) {
        const Entry* const entry = run.sent.contains(place) ? &run.sent.lower_bound(place)->second : nullptr;
        const Cells cells = cells_of(run, place);
        const std::vector<NodeId> acting = may_act(run, place);
        const bool has_reachable = !std::ranges::all_of(acting, std::bind_front(&RunTable::is_retired, this));
        const bool has_only_retired = !acting.empty() && !has_reachable;
        steps.push_back(row(step, entry, cells,
                            run.call_offs.contains(place) || (has_only_retired && !run.call_offs.empty()),
                            now));
        can_call_off = can_call_off || has_reachable;
        may_go_on = may_go_on || has_reachable || (entry != nullptr && has_only_retired);
        is_running = is_running || has_open(cells);
        ++place;
    }
    for (const auto& [place, entry] : run.call_offs) {
        const Step step{run.plan.steps.at(place).to, entry.topic, instruction_of(entry).action};
        call_offs.push_back(row(step, &entry, cells_of(entry), false, now));
    }
    const auto is_awaited = [this](const auto& each) { return is_open(each.second); };
    const char* state = "failed";
    if (!run.call_offs.empty()) {
        const char* const if_not_all = std::ranges::any_of(run.call_offs, is_awaited) ? "calling off" : state;
        state = may_go_on ? if_not_all : "called off";
    } else if (run.is_half_sent()) {
        state = "half sent";
    } else if (is_running) {
        state = "running";
    } else if (std::ranges::all_of(steps, [](const Document& step) { return step.at("state") == "done"; })) {
        state = "done";
    }
    const std::optional<DayClock::Date> date = logbook_.date_of(run.head);
    return {{"id", run.id},
            {"name", printable(run.plan.name)},
            {"test", run.plan.is_test},
            {"console", run.head.console},
            {"index", run.head.index},
            {"time", time_or_null(date ? std::optional{date->time} : std::nullopt)},
            {"state", state},
            {"can_call_off", can_call_off},
            {"steps", std::move(steps)},
            {"call_offs", std::move(call_offs)}};
}

}  // namespace emberline
