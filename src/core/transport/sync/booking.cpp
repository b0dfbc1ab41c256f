#include "core/transport/sync/booking.h"

#include <numeric>

#include "core/wire/hello.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// The slots that a period leaves unbooked lie together, since a flash needs several in a row. They follow
// from mesh time alone, so bookings that overlap leave the same ones.
constexpr int period_slots = 25;
constexpr int booked_slots = 18;
// With each cycle an owned slot moves through the period, and never steps over the unbooked part. It also
// meets that part in every turn of a slot that is pooled or lent. So no booking silences an owner.
static_assert(cycle_slots % period_slots <= period_slots - booked_slots);
static_assert(std::gcd(period_slots, cycle_slots) == 1);
// The client reports twice a period, since the host hears under half of its reports.
constexpr int report_gap = 9;
// Several reports, so that a neighbour that misses a few still keeps quiet.
constexpr Duration lifetime = 1200ms;
// A host that is silent for this long does not hear us, and gives way to the next server heard.
constexpr Duration host_patience = 600ms;

}  // namespace

void Booking::hear_server(Instant now, NodeId neighbour) {
    if (neighbour == server_ || now - host_patience > server_heard_) {
        server_ = neighbour;
        server_heard_ = now;
    }
}

bool Booking::has_host(Instant now) const {
    return now - lifetime < server_heard_;
}

NodeId Booking::renew(Instant now, bool wanted) {
    const NodeId host = wanted && has_host(now) ? server_ : no_node;
    hear(now, self_, host);
    return host;
}

void Booking::hear(Instant now, NodeId client, NodeId host) {
    if (host != no_node) {
        client_ = client;
        host_ = host;
        until_ = now + lifetime;
    } else if (client == client_) {
        until_ = now;
    }
}

SlotUse Booking::use_of(Instant now, Stamp slot) const {
    const Stamp place = slot % period_slots;
    if (!stands(now)) {
        return SlotUse::as_usual;
    }
    if (place >= booked_slots) {
        return SlotUse::unbooked;
    }
    return (place % report_gap == 0 ? client_ : host_) == self_ ? SlotUse::repair : SlotUse::quiet;
}

}  // namespace emberline
