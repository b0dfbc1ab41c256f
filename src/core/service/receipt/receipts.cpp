#include "core/service/receipt/receipts.h"

#include "core/base/deadline.h"

namespace emberline {

Receipts::Receipts(Host host, const Records& records, Seed seed)
    : host_(std::move(host)),
      board_(host_.gossip, [this](const ReceiptSheet& sheet) { return is_of_log(sheet, host_.unit.log); }),
      writer_(host_.unit, records, seed),
      own_commands_(records, host_.unit.writes, host_.unit.log) {}

void Receipts::start(Instant now, std::optional<ReceiptDesk::Host> desk) {
    if (desk) {
        reminder_.emplace(host_.unit.self, desk->book, board_);
        desk_.emplace(std::move(*desk));
    }
    if (const std::optional<Notice>& notice = writer_.last_notice()) {
        offer(now, board_.in_history(*notice));
    }
    watch(now);
}

void Receipts::on_log_changed(Instant now) {
    board_.retire_outdated(host_.unit.log.tip().index);
    pace_.follow_log(now, host_.unit.log.tip().index);
    writer_.on_log_changed(now, [&](const Entry& entry) { own_commands_.on_delivered(now, entry); });
    follow_own_commands(now);
    if (desk_) {
        desk_->on_log_changed();
    }
}

void Receipts::follow_own_commands(Instant now) {
    own_commands_.judge_arrivals([&](const Entry& entry, Instant came) -> std::optional<bool> {
        const Freshness age = host_.freshness(now, entry);
        if (age.expiry != Expiry::expired) {
            return age.expiry == Expiry::live || host_.is_caught_up() ? std::optional{true} : std::nullopt;
        }
        return age.age_min - host_.pace.real(now - came) <
               std::chrono::seconds{entry.expires_after_s.value_or(0)};
    });
    own_commands_.on_log_changed();
}

void Receipts::hear(Instant now, const Notice& notice) {
    if (is_receipt_request(notice.key)) {
        hear_request(now, notice);
        return;
    }
    if (notice.key.author == host_.unit.self && board_.is_in_history(notice)) {
        writer_.hear_own(now, {{Topic::receipt, host_.unit.self}, notice.version, notice.body});
        if (std::optional<ReceiptSheet> sheet = read_receipt_notice(notice)) {
            std::erase_if(sheet->outcomes,
                          [&](const EntryOutcome& one) { return writer_.reported(one.index).has_value(); });
            own_commands_.hear_sheet(std::move(*sheet));
        }
    }
    offer(now, notice);
}

void Receipts::hear_request(Instant now, const Notice& notice) {
    if (std::optional<ReceiptRequest> request = board_.offer_request(notice)) {
        pace_.count_flood(now);
        std::erase_if(*request,
                      [&](const OpenReceipt& one) { return one.failed && writer_.reported(one.index); });
        own_commands_.hear_request(host_.unit.self, *request);
        std::erase_if(*request, [](const OpenReceipt& one) { return one.failed; });
        writer_.hear_request(now, notice.key.author, *request,
                             board_.sheet_of(host_.unit.self).value_or(ReceiptSheet{}));
    }
}

void Receipts::hear(const TargetReceipt& receipt) {
    if (desk_) {
        desk_->hear(receipt);
    }
}

void Receipts::offer(Instant now, const Notice& notice) {
    if (std::optional<ReceiptSheet> sheet = board_.offer(notice)) {
        pace_.count_flood(now);
        if (notice.key.author == host_.unit.self) {
            host_.on_sheet_of_own_id(*sheet);
        }
        if (desk_) {
            desk_->hear(notice.key.author, std::move(*sheet));
        }
    }
}

void Receipts::on_timer(Instant now) {
    follow_own_commands(now);
    const auto unicast = [this, now](NodeId console, const TargetReceipt& receipt) {
        if (console == host_.unit.self) {
            hear(receipt);
        }
        return console == host_.unit.self || host_.unicast(now, console, receipt);
    };
    if (const std::optional<Notice> notice = writer_.take_notice(now, unicast, &board_, pace_)) {
        offer(now, board_.in_history(*notice));
    }
    if (desk_) {
        desk_->release_held();
    }
    if (const ReceiptRequest overdue = desk_ ? desk_->take_request(now, pace_.excess(now)) : ReceiptRequest{};
        !overdue.empty()) {
        reminder_->post(overdue);
        writer_.hear_request(now, host_.unit.self, overdue, {});  // it may be its own target
    }
}

std::optional<Instant> Receipts::next_deadline() const {
    return earliest({writer_.next_deadline(), desk_ ? desk_->next_deadline() : std::nullopt});
}

void Receipts::watch(Instant now) {
    if (desk_) {
        desk_->watch(now);
    }
}

void Receipts::follow_disputes(Stamp since) {
    if (desk_) {
        desk_->follow_disputes(since);
        reminder_->look();
    }
}

}  // namespace emberline
