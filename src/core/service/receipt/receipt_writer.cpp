#include "core/service/receipt/receipt_writer.h"

#include <ranges>
#include <utility>

#include "core/base/random.h"
#include "core/replica/order/watermarks.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {
// "Delivered" waits this long, so that a quick application's "done" shares its notice.
constexpr std::chrono::milliseconds outcome_wait{500};
// A crossing or more, so that a notice reaches the console before the next one replaces it.
constexpr std::chrono::seconds flood_interval{2};
// A busy target's receipts share their unicasts.
constexpr std::chrono::milliseconds unicast_interval{500};
// The entries that are searched for consoles to answer. Others ask, if this node was away for longer.
constexpr LogIndex scan_entries_max = 256;
// A reason is a flood. When a whole zone fails, so many say why.
constexpr std::size_t reasons_flooded_max = 16;
constexpr std::uint64_t version_max = log_index_max * receipt_versions_per_index;

void add(ReceiptSheet& sheet, EntryOutcome outcome) {
    if (sheet.outcomes.size() == outcomes_kept_max) {
        sheet.outcomes.erase(sheet.outcomes.begin());
    }
    sheet.through = std::max(sheet.through, outcome.index);
    sheet.outcomes.push_back(std::move(outcome));
}

void add_newest(std::set<LogIndex>& indexes, LogIndex index) {
    indexes.insert(index);
    if (indexes.size() > request_receipts_max) {
        indexes.erase(indexes.begin());
    }
}

// What the console has, or will get from the sheet that the mesh holds.
ReceiptState receipt_told(const OpenReceipt& open, const ReceiptSheet* flooded) {
    return std::max(
        flooded != nullptr && !open.skipped ? receipt_for(*flooded, open.index) : ReceiptState::unknown,
        open.delivered ? ReceiptState::delivered : ReceiptState::unknown);
}

// How many of them one notice holds.
std::size_t fitting(auto&& outcomes) {
    std::size_t count = 0;
    std::size_t reasons = 0;
    for (const EntryOutcome& outcome : outcomes) {
        reasons += outcome.reason.empty() ? 0 : 1;
        if (count == sheet_outcomes_max || reasons > sheet_reasons_max) {
            break;
        }
        ++count;
    }
    return count;
}

}  // namespace

ReceiptWriter::ReceiptWriter(UnitLabel self, const ZoneHistory& zones, const RosterRevision& roster, Log& log,
                             const Records& records, WriteQueue& writes, BootTag boot)
    : self_(std::move(self)),
      keys_(keys_of(self_)),
      boot_(boot),
      random_(Seed{static_cast<std::uint64_t>(self_.id) << 16U | static_cast<unsigned>(boot)}),
      zones_(zones),
      roster_(roster),
      log_(log),
      writes_(writes),
      doubted_(records, writes) {
    if (const auto record = records.find(receipts_key); record != records.end()) {
        recover(record->second);
    }
}

void ReceiptWriter::recover(ByteView record) {
    BitReader in{record};
    const LogIndex through = in.number_up_to(log_index_max);
    ReceiptSheet known = read_sheet(in, through, outcomes_kept_max);
    std::size_t unposted = in.number_up_to(known.outcomes.size() + 1);
    if (unposted > known.outcomes.size()) {  // announces the mark, which earlier formats lack
        known.mark = static_cast<LogMark>(in.bits(log_mark_bits));
        unposted = in.number_up_to(known.outcomes.size());
    }
    const bool has_news = in.flag();
    const std::uint64_t version = in.number_up_to(version_max);
    const ByteView body = in.blob();
    if (!read_reasons(in.rest(), known) || !in.ok()) {
        return;  // a lost receipt reads as unknown, which is safe
    }
    if (through > log_.delivered()) {
        doubted_.add(std::move(known));
        writes_.erase(receipts_key);
        return;
    }
    known_ = std::move(known);
    unposted_ = unposted;
    has_news_ = must_flood_ = has_news;  // whom it was for is not saved
    version_ = version;
    if (!body.empty()) {
        last_ = Notice{{Topic::receipt, self_.id}, version, {body.begin(), body.end()}};
    }
}

WriteId ReceiptWriter::save() {
    ReceiptSheet all = known_;
    for (const auto& [write, outcome] : unsaved_) {
        add(all, outcome);
    }
    BitWriter out;
    out.number(all.through);
    write_sheet(out, all, all.through);
    if (!all.outcomes.empty()) {
        out.number(all.outcomes.size() + 1);
        out.bits(static_cast<std::uint64_t>(mark_at(all.through)), log_mark_bits);
    }
    out.number(std::min(unposted_ + unsaved_.size(), all.outcomes.size()));
    out.flag(has_news_ || !unsaved_.empty());
    out.number(last_ ? last_->version : 0);
    out.blob(last_ ? ByteView{last_->body} : ByteView{});
    out.raw(encode_reasons(all));
    return writes_.put(receipts_key, std::move(out).take());
}

LogMark ReceiptWriter::mark_at(LogIndex index) const {
    const std::optional<LogHash> hash = log_.entry_store().hash_at(index);
    return hash ? mark_of(*hash) : LogMark::none;
}

bool ReceiptWriter::rosters_may_differ() const {
    return zones_.is_revised() || roster_.is_outdated();
}

bool ReceiptWriter::is_own(const Entry& entry) const {
    return zones_.can_tell(entry, self_.id) && zones_.is_target(entry, self_.id);
}

Duration ReceiptWriter::note(const Entry& entry, TargetReceipt::Word word) {
    const auto id = static_cast<std::uint16_t>(self_.id);
    const std::uint16_t place = entry.zone ? id : place_in<std::uint16_t>(entry.targets, self_.id).value();
    unsent_[entry.index] = {entry.console, {entry.index, place, word, boot_, mark_of(entry.hash)}};
    if (unsent_.size() > scan_entries_max) {
        unsent_.erase(unsent_.begin());
    }
    return entry.zone ? Random{Seed{entry.hash + id}}.between({}, zone_receipt_gap * entry.zone->size)
                      : Duration{};
}

void ReceiptWriter::on_log_changed(Instant now) {
    take_saved_reports(now);
    for (const EntryOutcome& outcome : doubted_.take(log_)) {
        report(outcome);
    }
    LogIndex named = 0;
    for (const NameKey key : keys_) {
        named = std::max(named, log_.last_named(key));
    }
    Duration turn{};
    const LogIndex before = known_.through;
    if (named <= log_.delivered()) {
        scanned_ = std::max({scanned_, before, named - std::min(named, scan_entries_max)});
        for (; scanned_ < named; ++scanned_) {
            const std::optional<Entry> entry = log_.entry(scanned_ + 1);
            if (entry && !zones_.can_tell(*entry, self_.id)) {
                break;
            }
            if (entry && is_own(*entry)) {
                turn = note(*entry, TargetReceipt::Word::delivered);
                known_.through = entry->index;
                report_if_passed(*entry);
            } else if (scanned_ + 1 == named && !rosters_may_differ()) {
                turn = {};  // it is unreadable, or leaves this unit out, which its console knows
                known_.through = named;
            }
        }
        scanned_ = scanned_ < named ? scanned_ : log_.delivered();
    }
    const bool is_named = known_.through > before;
    if (is_named) {
        has_news_ = true;
        save();
    }
    if (turn > Duration{}) {
        zone_turn_ = now + outcome_wait + turn;
    }
    if (has_news_ && (!due_ || is_named)) {
        schedule(now + outcome_wait + turn);
    }
}

// No application acts on it or reports, and only this unit can tell its sender so.
void ReceiptWriter::report_if_passed(Entry entry) {
    if (entry.passed_by.empty() || entry.verdict == Verdict::overridden) {
        return;
    }
    zones_.list_as_member(entry);
    if (entry.verdict == Verdict::overridden) {
        report({entry.index, Outcome::failed, std::string{passed_reason}});
    }
}

Outcome ReceiptWriter::report(const EntryOutcome& outcome) {
    if (const auto first = std::ranges::find(known_.outcomes, outcome.index, &EntryOutcome::index);
        first != known_.outcomes.end()) {
        return first->outcome;
    }
    for (const auto& [write, first] : unsaved_) {
        if (first.index == outcome.index) {
            return first.outcome;
        }
    }
    if (unsaved_.size() == outcomes_kept_max) {
        unsaved_.pop_front();
    }
    unsaved_.emplace_back(WriteId{}, outcome);
    unsaved_.back().first = save();
    return outcome.outcome;
}

void ReceiptWriter::take_saved_reports(Instant now) {
    for (; !unsaved_.empty() && writes_.is_durable(unsaved_.front().first); unsaved_.pop_front()) {
        const EntryOutcome& outcome = unsaved_.front().second;
        const std::optional<Entry> entry = log_.entry(outcome.index);
        const auto word =
            outcome.outcome == Outcome::done ? TargetReceipt::Word::done : TargetReceipt::Word::failed;
        const Duration turn = entry && is_own(*entry) ? note(*entry, word) : Duration{};
        if (!outcome.reason.empty()) {
            reasons_owed_.insert(outcome.index);
        }
        // Its console asks ever more rarely now, and only a flood outlasts a cut.
        must_flood_ = asked_early_.erase(outcome.index) > 0 || must_flood_;
        add(known_, outcome);
        unposted_ = std::min(unposted_ + 1, known_.outcomes.size());
        has_news_ = true;
        // Members that take equally long to act would all report at once.
        schedule(turn > Duration{} && zone_turn_ > now ? *zone_turn_ : now + turn);
    }
}

void ReceiptWriter::hear_own(Instant now, const Notice& notice) {
    version_ = std::max(version_, notice.version);
    // Only once for each piece of news, or two copies of one node would outbid each other for ever.
    if (last_ && notice > *last_ && std::exchange(may_repeat_, false)) {
        must_flood_ = true;
        schedule(now);
    }
}

void ReceiptWriter::hear_request(Instant now, const ReceiptRequest& request, const ReceiptSheet& flooded) {
    known_.first = log_.first_index();
    const std::vector<EntryOutcome>& outcomes = known_.outcomes;
    const bool is_trusted = flooded.minds_zones || !rosters_may_differ();
    for (const OpenReceipt& open : request) {
        const ReceiptState told = receipt_told(open, is_trusted ? &flooded : nullptr);
        if (open.target != self_.id) {
            continue;
        }
        const auto asked = std::ranges::find(outcomes, open.index, &EntryOutcome::index);
        if (asked == outcomes.end() && open.delivered) {
            add_newest(asked_early_, open.index);
        }
        if (asked == outcomes.end() && told == ReceiptState::unknown && rosters_may_differ()) {
            const std::optional<Entry> entry =
                open.index <= log_.delivered() ? log_.entry(open.index) : std::nullopt;
            if (!entry || !is_own(*entry)) {
                continue;
            }
            known_.through = std::max(known_.through, open.index);
            add_newest(floods_owed_, open.index);
        }
        if (receipt_for(known_, open.index) <= told) {
            continue;
        }
        if (open.skipped) {
            skipped_asked_ = std::max(skipped_asked_, open.index);
        } else {
            unposted_ = std::max(unposted_, static_cast<std::size_t>(outcomes.end() - asked));
        }
        has_news_ = must_flood_ = true;
        schedule(now);
    }
}

void ReceiptWriter::schedule(Instant soonest) {
    // A node that is refilling would post for every old entry that names it. One notice at the end does.
    if (log_.state().judged == log_.tip()) {
        const Instant allowed = std::max(soonest, quiet_until_.value_or(soonest));
        due_ = std::min(due_.value_or(allowed), allowed);
    }
}

bool ReceiptWriter::send_unicasts(const Unicaster& unicast) {
    return std::ranges::all_of(unsent_, [&](const auto& unsent) {
        return unicast && unicast(unsent.second.first, unsent.second.second);
    });
}

// A console takes each entry of the range as delivered to the targets that its own roster gave it.
LogIndex ReceiptWriter::first_vouched(LogIndex through) {
    if (!rosters_may_differ() || !log_.has_named_a_zone()) {
        return log_.first_index();
    }
    LogIndex first = through + 1;
    for (; first > log_.first_index() && first + scan_entries_max > through; --first) {
        const std::optional<Entry> entry = log_.entry(first - 1);
        if (!entry || (entry->zone && !is_own(*entry))) {
            break;
        }
    }
    return first;
}

bool ReceiptWriter::owes_flood() const {
    return unposted_ > 0 || !floods_owed_.empty() || has_looked_back_;
}

Notice ReceiptWriter::flood(const ReceiptBoard* board) {
    has_looked_back_ = skipped_asked_ > 0;
    const ReceiptSheet sheet = has_looked_back_ ? take_skipped_sheet() : take_next_sheet();
    const std::uint64_t version_min = board != nullptr ? board->version_min() : 0;
    version_ = std::max(
        {version_ + 1, version_min, std::max(log_.tip().index, sheet.through) * receipt_versions_per_index});
    return receipt_notice(self_.id, version_, sheet);
}

ReceiptSheet ReceiptWriter::sheet_through(LogIndex through, std::span<const EntryOutcome> outcomes) {
    ReceiptSheet sheet{first_vouched(through), through,         {outcomes.begin(), outcomes.end()}, boot_,
                       rosters_may_differ(),   mark_at(through)};
    std::erase_if(sheet.outcomes, [&](const EntryOutcome& outcome) { return outcome.index > through; });
    return sheet;
}

ReceiptSheet ReceiptWriter::take_next_sheet() {
    const LogIndex through =
        unposted_ == 0 && !floods_owed_.empty() ? *floods_owed_.rbegin() : known_.through;
    const std::span all{known_.outcomes};
    // Room that new outcomes leave goes to recent ones, for a console that missed their notice.
    const auto waiting = all.last(std::max(unposted_, fitting(all | std::views::reverse)));
    const auto carried = waiting.first(fitting(waiting));
    unposted_ = waiting.size() - carried.size();
    ReceiptSheet sheet = sheet_through(through, carried);
    floods_owed_.erase(floods_owed_.lower_bound(std::min(sheet.first, through)), floods_owed_.end());
    return sheet;
}

ReceiptSheet ReceiptWriter::take_skipped_sheet() {
    ReceiptSheet sheet = sheet_through(std::exchange(skipped_asked_, 0), known_.outcomes);
    std::ranges::sort(sheet.outcomes, std::greater{}, &EntryOutcome::index);
    sheet.outcomes.resize(fitting(sheet.outcomes));
    return sheet;
}

std::optional<Notice> ReceiptWriter::take_notice(Instant now, const Unicaster& unicast,
                                                 const ReceiptBoard* board, const FloodPace& pace) {
    if (!due_ || *due_ > now) {
        return std::nullopt;
    }
    std::erase_if(reasons_owed_, [&](LogIndex index) {
        return reason_for(known_, index).empty() ||
               (board != nullptr && board->reasons_for(index) >= reasons_flooded_max);
    });
    const bool has_turn = now >= flood_turn_.value_or(now);
    const bool has_room = has_turn && pace.excess(now) == Duration{};
    if (!has_room || (!must_flood_ && reasons_owed_.empty())) {
        must_flood_ = !send_unicasts(unicast) || must_flood_;
    }
    const bool needs_flood = must_flood_ || !reasons_owed_.empty();
    if (needs_flood && !unsent_.empty() && rosters_may_differ()) {
        add_newest(floods_owed_, unsent_.rbegin()->first);
    }
    unsent_.clear();
    due_.reset();
    const bool floods = needs_flood && has_room;
    quiet_until_ = now + (floods ? flood_interval : unicast_interval);
    if (needs_flood && !floods) {
        flood_turn_ = has_turn ? now + FloodPace::draw_wait(pace.excess(now), random_) : flood_turn_;
        due_ = flood_turn_;
        return std::nullopt;
    }
    if (floods) {
        last_ = flood(board);
        reasons_owed_.clear();
    } else {
        unposted_ = 0;
    }
    may_repeat_ = floods && has_news_;
    must_flood_ = has_news_ = owes_flood();
    save();
    if (has_news_) {
        schedule(now);
    }
    return floods ? last_ : std::nullopt;
}

}  // namespace emberline
