#include "core/service/admin/courier.h"

namespace emberline {

namespace {

// Having an expiry, it is not sent by a later boot, which may know it to be spent.
constexpr Duration order_expiry = std::chrono::hours{1};

bool is_carried(const AdminRecord& record) {
    return std::holds_alternative<UnitRecord>(record) || std::holds_alternative<Enrolment>(record) ||
           std::holds_alternative<KeyPage>(record);
}

// The number of the last UnitRecord that must come before it.
AdminNumber follows(const AdminRecord& record) {
    if (const auto* const enrolment = std::get_if<Enrolment>(&record)) {
        return enrolment->own_since;
    }
    const auto* const order = std::get_if<UnitRecord>(&record);
    return order != nullptr ? order->number - 1 : std::get<KeyPage>(record).number;
}

}  // namespace

void Courier::add(std::span<const Bytes> signed_orders, Instant turn) {
    for (const Bytes& bytes : signed_orders) {
        if (const auto held = std::ranges::find(parcels_, bytes, &Parcel::bytes); held != parcels_.end()) {
            held->turn = held->turn == Instant::min() ? held->turn : turn;
        } else if (const std::optional<AdminRecord> order = read_order(bytes); order && is_carried(*order)) {
            parcels_.push_back({bytes, *order, turn});
        }
    }
}

bool Courier::is_spent(const Parcel& parcel) const {
    if (const auto* const order = std::get_if<UnitRecord>(&parcel.order)) {
        return order->number <=
               chain_.count();  // its key alone may have come from a history that was given up
    }
    if (const auto* const enrolment = std::get_if<Enrolment>(&parcel.order)) {
        return enrolment->own_since <= chain_.count() && !chain_.roster().would_count(*enrolment);
    }
    const auto& page = std::get<KeyPage>(parcel.order);
    return page.number <= keys_.number() || !keys_.lacks(page) ||
           (page.number <= chain_.count() && chain_.name_of(page.number) != page.order);
}

std::optional<CommandState> Courier::state_of(const Parcel& parcel) const {
    const std::optional<CommandReport> report =
        parcel.ticket ? console_.report(*parcel.ticket) : std::nullopt;
    return report ? std::optional{report->progress.state} : std::nullopt;
}

// As when the one before it was in doubt, and had to be sent again.
bool Courier::came_too_early(const Parcel& parcel) const {
    const AdminNumber before = follows(parcel.order);
    const std::optional<CommandReport> report =
        parcel.ticket && before <= chain_.count() ? console_.report(*parcel.ticket) : std::nullopt;
    return report && report->progress.index && *report->progress.index < chain_.roster().index_of(before);
}

void Courier::send(Instant now, Parcel& parcel, bool urgent) {
    const SubmitResult result = console_.submit(now,
                                                {.payload = parcel.bytes,
                                                 .expiry = order_expiry,
                                                 .urgent = urgent,
                                                 .demands_proof = &parcel == &introduction_},
                                                std::nullopt);
    parcel.ticket = result.refusal ? std::nullopt : std::optional{result.command.ticket};
}

std::optional<std::string> Courier::send_once(Instant now, const Bytes& signed_record) {
    const SubmitResult result = console_.submit(now, {.payload = signed_record}, std::nullopt);
    return result.refusal ? std::optional{result.reason} : std::nullopt;
}

void Courier::introduce(Instant now) {
    if (state_of(introduction_).value_or(CommandState::expired) > CommandState::accepted) {
        introduction_.bytes = introduction();
        send(now, introduction_, true);
    }
}

void Courier::step(Instant now, bool is_awaited, bool locked_out) {
    std::erase_if(parcels_, [&](const Parcel& parcel) { return is_spent(parcel); });
    const bool changes_keys = std::ranges::any_of(parcels_, [](const Parcel& parcel) {
        const auto* const order = std::get_if<UnitRecord>(&parcel.order);
        return order != nullptr && !(order->voided.empty() && order->consoles.empty());
    });
    bool has_queued = false;
    for (Parcel& parcel : parcels_) {
        const bool is_page = std::holds_alternative<KeyPage>(parcel.order);
        if (now < parcel.turn || (is_page && follows(parcel.order) > chain_.count())) {
            continue;
        }
        // A new console's own commands count only after the record that names it. Of the others, admission
        // sets the pace, and a command waits behind one at most.
        const bool urgent =
            !is_page && (is_awaited || (changes_keys && std::holds_alternative<UnitRecord>(parcel.order)));
        if ((urgent || !has_queued) &&
            (state_of(parcel).value_or(CommandState::expired) > CommandState::accepted ||
             came_too_early(parcel))) {
            send(now, parcel, urgent);
        }
        if (!is_page && locked_out) {
            chain_.hand_on(parcel.bytes);
        }
        has_queued = has_queued || (!urgent && state_of(parcel) < CommandState::pending);
    }
}

}  // namespace emberline
