#include "core/console/receipt_writer.h"

#include <utility>

#include "core/log/command_body.h"

namespace emberline {

namespace {
// "Delivered" waits this long, so that a quick application's "done" shares its notice.
constexpr std::chrono::milliseconds outcome_wait{500};
// A crossing or more, so that a notice reaches the console before the next one replaces it.
constexpr std::chrono::seconds notice_interval{2};
// Past this many the oldest is never posted, and its command stays "delivered".
constexpr std::size_t outcomes_kept_max = 256;
constexpr std::uint64_t version_max = log_index_max * receipt_versions_per_index;
}  // namespace

ReceiptWriter::ReceiptWriter(NodeId self, const Log& log, const Records& records, WriteQueue& writes)
    : self_(self), log_(log), writes_(writes) {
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
    if (!in.ok()) {
        return;  // a lost receipt reads as unknown, which is safe
    }
    known_ = std::move(known);
    unposted_ = unposted;
    has_news_ = has_news;
    version_ = version;
    if (!body.empty()) {
        last_ = Notice{{Topic::receipt, self_}, version, {body.begin(), body.end()}};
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
    writes_.put(receipts_key, std::move(out).take());
}

void ReceiptWriter::on_log_changed(Instant now) {
    const LogIndex named = log_.last_named(self_);
    if (named > known_.through && named <= log_.delivered()) {
        known_.through = named;
        has_news_ = true;
        save();
    }
    if (has_news_ && !due_) {
        schedule(now + outcome_wait);
    }
}

void ReceiptWriter::report(Instant now, EntryOutcome outcome) {
    std::vector<EntryOutcome>& outcomes = known_.outcomes;
    if (std::ranges::count(outcomes, outcome.index, &EntryOutcome::index) > 0) {
        return;  // the first report stands
    }
    if (outcomes.size() == outcomes_kept_max) {
        outcomes.erase(outcomes.begin());
    }
    outcomes.push_back(outcome);
    unposted_ = std::min(unposted_ + 1, outcomes.size());
    known_.through = std::max(known_.through, outcome.index);
    has_news_ = true;
    save();
    schedule(now);
}

void ReceiptWriter::hear_own(Instant now, const Notice& notice) {
    version_ = std::max(version_, notice.version);
    // Only once for each piece of news, or two copies of one node would outbid each other for ever.
    if (last_ && notice > *last_ && std::exchange(may_repeat_, false)) {
        schedule(now);
    }
}

void ReceiptWriter::schedule(Instant soonest) {
    // A node that is refilling would post for every old entry that names it. One notice at the end does.
    if (log_.state().judged == log_.tip()) {
        const Instant allowed = posted_ ? std::max(soonest, *posted_ + notice_interval) : soonest;
        due_ = std::min(due_.value_or(allowed), allowed);
    }
}

std::optional<Notice> ReceiptWriter::take_notice(Instant now) {
    if (!due_ || *due_ > now) {
        return std::nullopt;
    }
    // Room that new outcomes leave goes to recent ones, for a console that missed their notice.
    std::vector<EntryOutcome>& outcomes = known_.outcomes;
    const std::size_t left_out =
        outcomes.size() - std::min(outcomes.size(), std::max(unposted_, sheet_outcomes_max));
    outcomes.erase(outcomes.begin(), outcomes.begin() + static_cast<std::ptrdiff_t>(left_out));
    known_.first = log_.first_index();
    ReceiptSheet sheet = known_;
    sheet.outcomes.resize(std::min(outcomes.size(), sheet_outcomes_max));
    unposted_ = outcomes.size() - sheet.outcomes.size();

    version_ = std::max(version_ + 1, std::max(log_.tip().index, sheet.through) * receipt_versions_per_index);
    last_ = receipt_notice(self_, version_, sheet);
    may_repeat_ = has_news_;
    has_news_ = unposted_ > 0;
    posted_ = now;
    due_.reset();
    save();
    if (has_news_) {
        schedule(now);
    }
    return last_;
}

}  // namespace emberline
