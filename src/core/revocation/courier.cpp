#include "core/revocation/courier.h"

namespace emberline {

namespace {

// A page is five frames long, and the console's own commands queue behind these.
constexpr std::size_t pages_under_way_max = 2;
// Having an expiry, it is not sent by a later boot, which may know it to be spent.
constexpr Duration order_expiry = std::chrono::hours{1};

}  // namespace

void Courier::add(std::span<const Bytes> signed_orders) {
    for (const Bytes& bytes : signed_orders) {
        const std::optional<SignedOrder> order = read_order(bytes);
        if (order && std::ranges::count(parcels_, bytes, &Parcel::bytes) == 0) {
            parcels_.push_back({bytes, *order});
        }
    }
}

bool Courier::is_spent(const Parcel& parcel) const {
    if (const auto* const order = std::get_if<UnitOrder>(&parcel.order)) {
        return order->number <= std::max(chain_.count(), keys_.number());
    }
    const auto& page = std::get<KeyPage>(parcel.order);
    return page.number <= keys_.number() || !keys_.lacks(page) ||
           (page.number <= chain_.count() && chain_.name_of(page.number) != page.order);
}

// One that is accepted stays so, and is never sent again if it turns out not to count.
bool Courier::is_under_way(const Parcel& parcel) const {
    const std::optional<CommandReport> report =
        parcel.ticket ? console_.report(*parcel.ticket) : std::nullopt;
    return report && report->progress.state <= CommandState::accepted;
}

void Courier::send(Instant now, Parcel& parcel, bool urgent) {
    const SubmitResult result = console_.submit(
        now, {.payload = parcel.bytes, .expiry = order_expiry, .urgent = urgent}, std::nullopt);
    parcel.ticket = result.refusal ? std::nullopt : std::optional{result.command.ticket};
}

void Courier::step(Instant now, bool locked_out) {
    std::erase_if(parcels_, [&](const Parcel& parcel) { return is_spent(parcel); });
    std::size_t pages = 0;
    for (Parcel& parcel : parcels_) {
        const auto* const order = std::get_if<UnitOrder>(&parcel.order);
        if (order == nullptr &&
            (std::get<KeyPage>(parcel.order).number > chain_.count() || ++pages > pages_under_way_max)) {
            continue;
        }
        // A new console's own commands count only after the order that names it.
        if (!is_under_way(parcel)) {
            send(now, parcel, order != nullptr);
        }
        if (order != nullptr && locked_out) {
            chain_.hand_on(*order, parcel.bytes);
        }
    }
}

}  // namespace emberline
