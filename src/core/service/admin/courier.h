#pragma once

#include "core/service/admin/key_store.h"
#include "core/service/console/console.h"

namespace emberline {

// Puts signed orders in the log, as commands of its console, until each has taken effect. It saves nothing:
// whoever gave them gives them again after a restart.
class Courier {
public:
    Courier(Console& console, AdminChain& chain, const KeyStore& keys)
        : console_(console), chain_(chain), keys_(keys) {}

    // It passes over any that is not for the log.
    // Every console hears of one that is handed on, so each waits for its `turn`. A later call moves that,
    // while another console makes progress.
    void add(std::span<const Bytes> signed_orders, Instant turn = Instant::min());
    // For a record that only its signer can renew. Gives the reason for a refusal.
    [[nodiscard]] std::optional<std::string> send_once(Instant now, const Bytes& signed_record);
    [[nodiscard]] bool is_busy() const { return !parcels_.empty(); }
    // A console that is `locked_out` of the view, as by a rival with its id, leaves the unit orders to the
    // others.
    void step(Instant now, bool is_awaited, bool locked_out);
    // Call it until the log has an introduction.
    void introduce(Instant now);
    void give_up() { parcels_.clear(); }

private:
    struct Parcel {
        Bytes bytes;
        AdminRecord order;
        Instant turn;
        std::optional<Ticket> ticket;
    };

    [[nodiscard]] bool is_spent(const Parcel& parcel) const;
    [[nodiscard]] std::optional<CommandState> state_of(const Parcel& parcel) const;
    [[nodiscard]] bool came_too_early(const Parcel& parcel) const;
    void send(Instant now, Parcel& parcel, bool urgent);

    Console& console_;
    AdminChain& chain_;
    const KeyStore& keys_;
    std::vector<Parcel> parcels_;
    Parcel introduction_;
};

}  // namespace emberline
