#include "core/console/receipt_writer.h"

#include <utility>

#include "core/base/random.h"
#include "core/log/command_body.h"
#include "core/order/watermarks.h"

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
// Past this many the oldest is never posted, and its command stays "delivered".
constexpr std::size_t outcomes_kept_max = 256;
// A reason is a flood. When a whole zone fails, so many say why.
constexpr std::size_t reasons_flooded_max = 16;
constexpr std::uint64_t version_max = log_index_max * receipt_versions_per_index;
}  // namespace

ReceiptWriter::ReceiptWriter(UnitLabel self, Log& log, const Records& records, WriteQueue& writes,
                             BootTag boot)
    : self_(std::move(self)), keys_(keys_of(self_)), boot_(boot), log_(log), writes_(writes) {
    if (const auto record = records.find(receipts_key); record != records.end()) {
        recover(record->second);
    }
}

void ReceiptWriter::recover(ByteView record) {
    BitReader in{record};
    const LogIndex through = in.number_up_to(log_index_max);
    ReceiptSheet known = read_sheet(in, through, outcomes_kept_max);
    const std::size_t unposted = in.number_up_to(known.outcomes.size());
    const bool has_news = in.flag();
    const std::uint64_t version = in.number_up_to(version_max);
    const ByteView body = in.blob();
    if (!read_reasons(in.rest(), known) || !in.ok()) {
        return;  // a lost receipt reads as unknown, which is safe
    }
    known_ = std::move(known);
    unposted_ = unposted;
    has_news_ = must_flood_ = has_news;  // whom it was for is not saved
    version_ = version;
    if (!body.empty()) {
        last_ = Notice{{Topic::receipt, self_.id}, version, {body.begin(), body.end()}};
    }
}

void ReceiptWriter::save() {
    BitWriter out;
    out.number(known_.through);
    write_sheet(out, known_, known_.through);
    out.number(unposted_);
    out.flag(has_news_);
    out.number(last_ ? last_->version : 0);
    out.blob(last_ ? ByteView{last_->body} : ByteView{});
    out.raw(encode_reasons(known_));
    writes_.put(receipts_key, std::move(out).take());
}

Duration ReceiptWriter::note(LogIndex index, TargetReceipt::Word word) {
    const std::optional<Entry> entry = log_.entry(index);
    if (!entry || !is_target(*entry, self_)) {
        return {};
    }
    const auto id = static_cast<std::uint16_t>(self_.id);
    const std::uint16_t place = entry->zone ? id : place_in<std::uint16_t>(entry->targets, self_.id).value();
    unsent_[index] = {entry->console, {index, place, word, boot_}};
    if (unsent_.size() > scan_entries_max) {
        unsent_.erase(unsent_.begin());
    }
    return entry->zone ? Random{Seed{entry->hash + id}}.between({}, zone_receipt_gap * entry->zone->size)
                       : Duration{};
}

void ReceiptWriter::on_log_changed(Instant now) {
    LogIndex named = 0;
    for (const NameKey key : keys_) {
        named = std::max(named, log_.last_named(key));
    }
    Duration turn{};
    const bool is_named = named > known_.through && named <= log_.delivered();
    if (is_named) {
        for (LogIndex index =
                 std::max({scanned_, known_.through, named - std::min(named, scan_entries_max)}) + 1;
             index <= named; ++index) {
            turn = note(index, TargetReceipt::Word::delivered);
        }
        known_.through = named;
        has_news_ = true;
        save();
    }
    scanned_ = named <= log_.delivered() ? log_.delivered() : scanned_;
    if (turn > Duration{}) {
        zone_turn_ = now + outcome_wait + turn;
    }
    if (has_news_ && (!due_ || is_named)) {
        schedule(now + outcome_wait + turn);
    }
}

Outcome ReceiptWriter::report(Instant now, const EntryOutcome& outcome) {
    std::vector<EntryOutcome>& outcomes = known_.outcomes;
    if (const auto first = std::ranges::find(outcomes, outcome.index, &EntryOutcome::index);
        first != outcomes.end()) {
        return first->outcome;
    }
    if (outcomes.size() == outcomes_kept_max) {
        outcomes.erase(outcomes.begin());
    }
    outcomes.push_back(outcome);
    const Duration turn = note(outcome.index, outcome.outcome == Outcome::done ? TargetReceipt::Word::done
                                                                               : TargetReceipt::Word::failed);
    unposted_ = std::min(unposted_ + 1, outcomes.size());
    known_.through = std::max(known_.through, outcome.index);
    has_news_ = true;
    save();
    // Members that take equally long to act would all report at once.
    schedule(turn > Duration{} && zone_turn_ > now ? *zone_turn_ : now + turn);
    return outcome.outcome;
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
    std::vector<EntryOutcome>& outcomes = known_.outcomes;
    for (const OpenReceipt& open : request) {
        const ReceiptState told = std::max(receipt_for(flooded, open.index),
                                           open.delivered ? ReceiptState::delivered : ReceiptState::unknown);
        if (open.target != self_.id || receipt_for(known_, open.index) <= told) {
            continue;
        }
        const auto posted_end = outcomes.end() - static_cast<std::ptrdiff_t>(unposted_);
        if (const auto asked =
                std::ranges::find(outcomes.begin(), posted_end, open.index, &EntryOutcome::index);
            asked != posted_end) {
            std::rotate(asked, asked + 1, posted_end);
            ++unposted_;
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

Notice ReceiptWriter::notice_of(std::size_t first_outcome) {
    ReceiptSheet sheet{.first = log_.first_index(), .through = known_.through, .boot = boot_};
    const auto outcomes = std::span{known_.outcomes}.subspan(first_outcome);
    std::ranges::copy(outcomes.first(std::min(outcomes.size(), sheet_outcomes_max)),
                      std::back_inserter(sheet.outcomes));
    version_ = std::max(version_ + 1, std::max(log_.tip().index, sheet.through) * receipt_versions_per_index);
    return receipt_notice(self_.id, version_, sheet);
}

std::optional<Notice> ReceiptWriter::take_notice(Instant now, const Unicaster& unicast,
                                                 const ReceiptBoard* board) {
    if (!due_ || *due_ > now) {
        return std::nullopt;
    }
    const std::size_t count = known_.outcomes.size();
    const auto is_sent = [&](const auto& unsent) {
        return unicast(unsent.second.first, unsent.second.second);
    };
    const auto owes_reason = [&](const auto& unsent) {
        return !reason_for(known_, unsent.first).empty() &&
               (board == nullptr || board->reasons_for(unsent.first) < reasons_flooded_max);
    };
    const bool floods = must_flood_ || !unicast || std::ranges::any_of(unsent_, owes_reason) ||
                        !std::ranges::all_of(unsent_, is_sent);
    if (floods) {
        // Room that new outcomes leave goes to recent ones, for a console that missed their notice.
        last_ = notice_of(count - std::min(count, std::max(unposted_, sheet_outcomes_max)));
    }
    unposted_ -= floods ? std::min(unposted_, sheet_outcomes_max) : unposted_;
    may_repeat_ = floods && has_news_;
    has_news_ = unposted_ > 0;
    quiet_until_ = now + (floods ? flood_interval : unicast_interval);
    due_.reset();
    save();
    unsent_.clear();
    must_flood_ = has_news_;
    if (has_news_) {
        schedule(now);
    }
    return floods ? last_ : std::nullopt;
}

}  // namespace emberline
