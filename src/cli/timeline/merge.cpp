#include "cli/timeline/merge.h"

#include <fmt/format.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "cli/frame/wording.h"
#include "cli/timeline/entry_row.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/service/read/cursor.h"
#include "daemon/api/documents.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::chrono::seconds skew_max{5};        // each time is right to about 2 s
constexpr std::chrono::seconds step_back_max{20};  // the log is in the order of stamps, whose leads differ

bool has_exact_time(const LogLine& line) {
    return line.record && !line.record->time.empty() && !line.record->estimated;
}

std::chrono::seconds unix_time(const std::string& text) {
    std::tm parts{};
    ::strptime(text.c_str(), "%FT%TZ", &parts);
    return std::chrono::seconds{::timegm(&parts)};
}

bool differ(const std::string& time, const std::string& other) {
    return !other.empty() && time != other && abs(unix_time(time) - unix_time(other)) > skew_max;
}

// Nodes that can judge an entry agree, and the others say that they cannot.
int doubt_of(Verdict verdict) {
    return (verdict == Verdict::unknown ? 2 : 0) + (verdict == Verdict::unproven ? 1 : 0);
}

void add_knowledge(LogLine& line, const LogLine& other) {
    if (doubt_of(other.entry.verdict) < doubt_of(line.entry.verdict)) {
        line.entry.verdict = other.entry.verdict;
    }
    if (line.entry.may_be_superseded && !other.entry.may_be_superseded) {
        line.entry.superseded_at = other.entry.superseded_at;
        line.entry.superseded_by = other.entry.superseded_by;
        line.entry.may_be_superseded = false;
    }
    const EntryRecord own = line.record.value_or(EntryRecord{});
    const EntryRecord theirs = other.record.value_or(EntryRecord{});
    line.record = own.time.empty() || (own.estimated && has_exact_time(other)) ? theirs : own;
    // Of two exports of one console, the later has fewer receipts that are still open.
    const auto open = [](const std::string& receipts) {
        int count = 0;
        for (const nlohmann::json& receipt : nlohmann::json::parse(receipts)) {
            count += (receipt.at("state") == "unknown" ? 4 : 0) +
                     (receipt.at("state") == "delivered" ? 3 : 0) +
                     (receipt.at("state") == "cancelled" ? 2 : 0) +  // a safe action may yet be done
                     (receipt.at("state") == "done" ? 1 : 0);        // it may yet be disputed
        }
        return count;
    };
    const bool are_newer =
        own.receipts.empty() || (!theirs.receipts.empty() && open(theirs.receipts) < open(own.receipts));
    line.record->receipts = are_newer ? theirs.receipts : own.receipts;
}

bool goes_before(const TimelineRow& note, const TimelineRow& entry) {
    return note.after < entry.index ? note.time <= entry.time : note.time < entry.time;
}

const FormerLabels& former_names_in(std::span<TimelineSource* const> sources) {
    const auto knowledge = [](const TimelineSource* source) {
        return source->head().former_names.until.size();
    };
    return std::ranges::max(sources, {}, knowledge)->head().former_names;
}

// Of its console and its targets. A logbook of release 3.0.0 has past names only in its receipts.
Directory names_then(const LogLine& line, std::span<TimelineSource* const> sources, const Directory& newest) {
    const Entry& entry = line.entry;
    const FormerLabels& former = former_names_in(sources);
    std::map<NodeId, std::string> names{{entry.console, former.at(entry.console, entry.index, newest).name}};
    for (const NodeId target : entry.zone ? entry.superseded_at : entry.targets) {
        names[target] = former.at(target, entry.index, newest).name;
    }
    // A change of the roster goes by the names that it leaves, or else by those that it takes away.
    if (entry.verdict == Verdict::order && read_order(entry.payload)) {
        std::set<NodeId> ids;
        std::ranges::transform(newest.units, std::inserter(ids, ids.end()), &UnitLabel::id);
        for (const auto& [key, label] : former.until) {
            ids.insert(key.first);
        }
        for (const NodeId id : ids) {
            const std::string left = former.at(id, entry.index + 1, newest).name;
            names[id] = left.empty() ? former.at(id, entry.index, newest).name : left;
        }
    }
    if (former.until.empty() && !entry.zone && line.record && !line.record->receipts.empty()) {
        for (const nlohmann::json& receipt : nlohmann::json::parse(line.record->receipts)) {
            if (const nlohmann::json name = receipt.value("name", nlohmann::json{}); name.is_string()) {
                names[receipt.at("target").get<NodeId>()] = name;
            }
        }
    }
    Directory units;
    for (const auto& [id, name] : names) {
        units.add({id, name});
    }
    return units;
}

}  // namespace

TimelineMerge::TimelineMerge(std::vector<TimelineSource> sources, bool is_all)
    : sources_(std::move(sources)) {
    // The newest roster gives the names.
    std::ranges::stable_sort(sources_, std::greater{},
                             [](const TimelineSource& source) { return source.head().orders.size(); });
    std::map<NodeId, std::string> names;
    for (const TimelineSource& source : sources_) {
        if (source.mesh() != mesh()) {
            throw InputError(fmt::format("{} and {} are of different meshes; make a timeline of each",
                                         sources_.front().name(), source.name()));
        }
        skipped_ = is_all ? 0 : std::max(skipped_, source.head().incident_began_at);
        names.insert(source.head().names.begin(), source.head().names.end());
    }
    for (const auto& [id, name] : names) {
        if (id != no_node) {
            units_.add({id, name});
        }
    }
    gather_notes();
}

void TimelineMerge::gather_notes() {
    std::vector<const SourceNote*> chosen;
    std::map<std::string_view, std::size_t> places;
    for (const TimelineSource& source : sources_) {
        for (const SourceNote& note : source.head().notes) {
            const auto [place, is_new] = places.try_emplace(note.id, chosen.size());
            if (is_new) {
                chosen.push_back(&note);
            } else if (const SourceNote*& known = chosen[place->second];
                       !known->is_final || (note.row.kind == "event" && note.row.time < known->row.time)) {
                known = &note;
            }
        }
    }
    drop_logged(chosen);
    for (const SourceNote* const note : chosen) {
        if (!note->row.kind.empty()) {
            notes_.push_back(note->row);
        }
    }
    std::ranges::stable_sort(notes_, {},
                             [](const TimelineRow& row) { return std::tie(row.time, row.after); });
}

// A console may never learn that another has sent its command.
void TimelineMerge::drop_logged(std::vector<const SourceNote*>& notes) {
    std::map<std::uint64_t, std::vector<const SourceNote*>> open;  // by the short hash
    for (const SourceNote* const note : notes) {
        if (!note->is_final && note->try_hash) {
            open[shortened({*note->try_hash}).hash].push_back(note);
        }
    }
    if (open.empty()) {
        return;
    }
    std::set<const SourceNote*> logged;
    const auto match = [&](const Entry& entry) {
        const TryTag tag = try_tag_of(entry).value();
        for (const SourceNote* const note : open.at(shortened(tag).hash)) {
            if (have_same_hash(tag, {note->try_hash.value()}) && entry.verdict != Verdict::forged &&
                printable(payload_text(entry.payload)) == note->row.text) {
                logged.insert(note);
            }
        }
    };
    for (TimelineSource& source : sources_) {
        source.find_tries([&](const TryTag& tag) { return open.contains(shortened(tag).hash); }, match);
    }
    std::erase_if(notes, [&](const SourceNote* note) { return logged.contains(note); });
}

TimelineMerge::Sources TimelineMerge::at_next_index() {
    Sources here;
    for (TimelineSource& source : sources_) {
        if (source.index() && !here.empty() && source.index() < here.front()->index()) {
            here.clear();
        }
        if (source.index() && (here.empty() || source.index() == here.front()->index())) {
            here.push_back(&source);
        }
    }
    return here;
}

// Parsing takes nearly all the time, so a line is left alone if it has the same cursor and can add nothing.
LogLine TimelineMerge::combine(Sources& here, Sources& agreeing) {
    LogLine line = here.front()->entry();
    agreeing = {here.front()};
    here.erase(here.begin());
    const std::string cursor =
        fmt::format(R"("cursor":"{}")", cursor_text({line.mesh, line.entry.index, line.entry.hash}));
    std::erase_if(here, [&](TimelineSource* source) {
        const bool may_add =
            !has_exact_time(line) || line.entry.verdict == Verdict::unknown || line.entry.may_be_superseded ||
            differ(line.record.value().time, source->exact_time()) ||
            !source->mentions(R"("receipts":null)") ||
            (line.entry.verdict == Verdict::unproven && !source->mentions(R"("verdict":"unproven")"));
        if (may_add || !source->mentions(cursor)) {
            const LogLine other = source->entry();
            if (other.entry.hash != line.entry.hash) {
                return false;
            }
            compare_clocks(line, other);
            add_knowledge(line, other);
        }
        agreeing.push_back(source);
        return true;
    });
    return line;
}

void TimelineMerge::compare_clocks(const LogLine& one, const LogLine& other) {
    if (has_exact_time(one) && has_exact_time(other)) {
        const EntryRecord& first = one.record.value();
        const EntryRecord& second = other.record.value();
        if (const std::chrono::seconds skew = abs(unix_time(first.time) - unix_time(second.time));
            skew > skew_) {
            skew_ = skew;
            skewed_clocks_ = {first.clock, second.clock};
        }
    }
}

void TimelineMerge::follow_time(const LogLine& line) {
    if (has_exact_time(line) && !first_fork_ && !first_step_back_) {
        const std::chrono::seconds time = unix_time(line.record.value().time);
        if (time < latest_time_ - step_back_max) {
            first_step_back_ = line.entry.index;
        }
        latest_time_ = std::max(latest_time_, time);
    }
}

// A logbook with the sender's id may have been exported earlier, or be that of another disk or unit.
void TimelineMerge::note_sender(const LogLine& line, const Sources& agreeing) {
    const Entry& entry = line.entry;
    const EntryRecord record = line.record.value_or(EntryRecord{});
    const auto was_kept_then = [&](const TimelineSource* source) {
        const SourceHead& head = source->head();
        if (head.console != entry.console || head.notes_begin.empty()) {
            return false;
        }
        const std::string own_time = source->exact_time();
        const std::string& time = own_time.empty() ? record.time : own_time;
        return !record.receipts.empty() || time >= head.notes_begin ||
               (!time.empty() && !differ(time, head.notes_begin));
    };
    const bool lacks_receipts = record.receipts.empty() && (entry.zone || !entry.targets.empty()) &&
                                entry.verdict != Verdict::repeat && entry.verdict != Verdict::forged;
    if (lacks_receipts || std::ranges::none_of(agreeing, was_kept_then)) {
        unaccounted_.try_emplace(entry.console, entry.index, entry.index).first->second.second = entry.index;
    }
}

std::optional<TimelineRow> TimelineMerge::row_of(const LogLine& line, const Sources& agreeing,
                                                 bool is_forked) {
    const LogIndex index = line.entry.index;
    std::optional<bool> is_in_force;
    std::vector<std::string_view> names;
    for (const TimelineSource* const source : agreeing) {
        if (const SourceHead& head = source->head();
            head.orders.contains(index) || (index > head.inherited && index <= head.orders_through)) {
            is_in_force = is_in_force == true || head.orders.contains(index);
        }
        names.push_back(source->name());
    }
    const Directory units = names_then(line, agreeing, units_);
    std::optional<TimelineRow> row = entry_row(line, units, former_names_in(agreeing), is_in_force);
    if (row) {
        row->console_name = units.label_of(row->console).name;
    }
    if (row && row->kind == "command" && index > skipped_) {
        note_sender(line, agreeing);
    }
    if (row && is_forked) {
        row->detail =
            printable(fmt::format("only in the log of {}. {}", fmt::join(names, ", "), row->detail));
    }
    return row;
}

// An event has its unit's name at its place, or the later one that its console knew, since clocks place it
// only roughly. Its note has the name that the unit knew, which is all that a logbook of release 3.0.0 can
// give.
TimelineRow TimelineMerge::named_before(LogIndex index, TimelineRow note) const {
    const FormerLabels& former = sources_.front().head().former_names;
    if (const std::string name =
            printable(former.at(note.unit, std::max(index, note.after + 1), units_).name);
        note.unit != no_node && !former.until.empty() && name != note.targets) {
        note.detail += note.targets.empty() ? "" : "; its unit knew itself as " + note.targets;
        note.targets = name;
    }
    return note;
}

std::vector<std::string> TimelineMerge::run(const RowHandler& on_row) try {
    auto note = notes_.begin();
    const auto add = [&](const TimelineRow& row, double progress) {
        for (; note != notes_.end() && goes_before(*note, row); ++note) {
            if (row.index > skipped_ || note->after >= skipped_) {  // its clock may be off
                on_row(named_before(row.index, *note), progress);
            }
        }
        if (row.index > skipped_) {
            on_row(row, progress);
        }
    };
    for (Sources here = at_next_index(); !here.empty(); here = at_next_index()) {
        last_index_ = here.front()->index().value();
        ++indexes_seen_;
        const std::size_t count = here.size();
        for (Sources agreeing; !here.empty(); std::ranges::for_each(agreeing, &TimelineSource::advance)) {
            const LogLine line = combine(here, agreeing);
            const bool is_forked = first_fork_ || agreeing.size() < count;
            first_fork_ = is_forked ? first_fork_.value_or(last_index_) : first_fork_;
            follow_time(line);
            if (const std::optional<TimelineRow> row = row_of(line, agreeing, is_forked)) {
                add(*row, agreeing.front()->progress());
            }
        }
    }
    std::for_each(note, notes_.end(),
                  [&](const TimelineRow& row) { on_row(named_before(last_index_ + 1, row), 1); });
    return gaps();
} catch (const nlohmann::json::exception& error) {
    throw InputError(
        fmt::format("the receipts of entry {} are damaged: {}", last_index_, printable(error.what())));
}

bool TimelineMerge::ends_early(const TimelineSource& source) const {
    return !source.running_at().empty() && source.newest_known() < last_index_ &&
           unix_time(source.running_at()) + skew_max < latest_time_;
}

std::vector<std::string> TimelineMerge::gaps() const {
    std::vector<std::string> sentences;
    const auto has_logbook = [this](NodeId console) {
        return std::ranges::any_of(
            sources_, [&](const TimelineSource& source) { return source.head().console == console; });
    };
    std::vector<NodeId> lacking;
    for (const auto& [console, entries] : unaccounted_) {
        if (!has_logbook(console)) {
            lacking.push_back(console);
        } else {
            sentences.push_back(fmt::format(
                "No logbook of console {} was kept while it sent entries {} to {}, so its receipts, outages "
                "and unsent commands of that time may be missing.",
                fmt::underlying(console), entries.first, entries.second));
        }
    }
    LogIndex newest = last_index_;
    for (const TimelineSource& source : sources_) {
        newest = std::max(newest, source.newest_known());
    }
    for (const TimelineSource& source : sources_) {
        const auto goes_further = [&](const TimelineSource& other) {
            return other.head().console == source.head().console &&
                   (other.newest_known() > source.newest_known() ||
                    (other.newest_known() == source.newest_known() && !ends_early(other)));
        };
        if (ends_early(source) && std::ranges::none_of(sources_, goes_further)) {
            sentences.push_back(
                fmt::format("{} ends at {}, when its console was still on, so its later receipts, outages "
                            "and unsent commands are missing.",
                            printable(source.name()), source.running_at()));
        }
    }
    if (!lacking.empty()) {
        sentences.push_back(fmt::format(
            "There is no logbook of console {}. Only that has all its receipts, outages and unsent commands.",
            listed(lacking)));
    }
    if (indexes_seen_ < newest) {
        sentences.push_back(
            fmt::format("The log has {} entries or more, and only {} are here.", newest, indexes_seen_));
    }
    // A stopped console cannot tell what came after it, unless no other could have sent it unseen.
    const auto shows_the_end = [&](const TimelineSource& source) {
        const std::set<NodeId>& consoles = source.head().consoles;
        return !source.was_lagging() || (!consoles.empty() && std::ranges::all_of(consoles, has_logbook));
    };
    if (std::ranges::none_of(sources_, shows_the_end)) {
        sentences.push_back(fmt::format(
            "No console had caught up at its export, so the log may go on after entry {}.", last_index_));
    }
    if (first_step_back_) {
        sentences.push_back(fmt::format(
            "Entry {} is dated before an earlier one, so a clock was wrong. The indexes give the true order.",
            *first_step_back_));
    }
    if (first_fork_) {
        sentences.push_back(
            fmt::format("The logs differ from entry {} on, as they can after a go-on. Each history is shown.",
                        *first_fork_));
    }
    if (skew_ > skew_max) {
        sentences.push_back(fmt::format(
            "The clocks of consoles {} and {} differ by {} s, so a row with no index may be out of place.",
            fmt::underlying(skewed_clocks_.first), fmt::underlying(skewed_clocks_.second), skew_.count()));
    }
    return sentences;
}

}  // namespace emberline
