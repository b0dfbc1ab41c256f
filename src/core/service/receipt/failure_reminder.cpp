#include "core/service/receipt/failure_reminder.h"

#include <ranges>
#include <set>

namespace emberline {

namespace {
constexpr unsigned looks_between = 10;
constexpr std::size_t failures_of_a_sort_max = 8;  // the newest that differ, at one target

// A console knows no topics. Commands of two differ in their first word, or as JSON in their topic or action.
Bytes sort_of(const Bytes& payload) {
    constexpr const char* blanks = " \t\r\n";
    std::string text{payload.begin(), payload.end()};
    text.erase(0, text.find_first_not_of(blanks));
    const bool is_json = text.starts_with('{');
    if (is_json) {
        const std::size_t topic = text.find(R"("topic")");
        text.erase(0, topic == std::string::npos ? text.find(R"("action")") : topic);
    }
    text.resize(std::min(text.size(), text.find_first_of(is_json ? ",}" : blanks)));
    return {text.begin(), text.end()};
}
}  // namespace

void FailureReminder::look() {
    if (++looks_ % looks_between != 0) {
        return;
    }
    const ReceiptRequest posted = board_.request_of(console_);
    const ReceiptRequest wanted = with_reminders(posted);
    if (std::ranges::any_of(wanted,
                            [&](const OpenReceipt& one) { return std::ranges::count(posted, one) == 0; })) {
        board_.post_request(console_, wanted);
    }
}

void FailureReminder::post(ReceiptRequest request) {
    board_.post_request(console_, with_reminders(std::move(request)));
}

ReceiptRequest FailureReminder::with_reminders(ReceiptRequest request) const {
    std::erase_if(request, [](const OpenReceipt& one) { return one.failed; });
    std::ranges::copy(forgotten(), std::back_inserter(request));
    request.resize(std::min(request.size(), request_receipts_max));
    return request;
}

// The newest of each sort come first, so that no burst for one topic or target crowds out another's.
ReceiptRequest FailureReminder::forgotten() const {
    struct Target {
        std::optional<ReceiptSheet> sheet;
        std::map<Bytes, std::set<Bytes>> newer;  // payloads, by their sort
    };
    std::map<NodeId, Target> targets;
    std::multimap<std::pair<std::size_t, std::size_t>, OpenReceipt> ranked;
    for (const auto& [sequence, booked] : std::views::reverse(book_.by_sequence())) {
        const CommandUpdate& progress = booked.progress;
        const Bytes& payload = booked.submission.payload;
        std::optional<Bytes> sort;
        for (const Receipt& receipt : progress.receipts) {
            if (receipt.state != ReceiptState::failed || !progress.index ||
                !book_.has_checked_index(progress.ticket)) {
                continue;
            }
            auto& [sheet, newer] = targets[receipt.target];
            if (newer.size() >= request_receipts_max) {
                continue;
            }
            if (!sort) {
                sort = sort_of(payload);
            }
            if (!sheet) {
                sheet = board_.sheet_of(receipt.target).value_or(ReceiptSheet{});
            }
            if (std::set<Bytes>& payloads = newer[*sort];
                payloads.size() < failures_of_a_sort_max && payloads.insert(payload).second &&
                receipt_for(*sheet, *progress.index) != ReceiptState::failed) {
                ranked.insert({{payloads.size(), newer.size()},
                               {.target = receipt.target, .index = *progress.index, .failed = true}});
            }
        }
    }
    ReceiptRequest failures;
    for (const auto& [rank, failure] : ranked) {
        failures.push_back(failure);
    }
    return failures;
}

}  // namespace emberline
