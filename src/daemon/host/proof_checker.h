#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "daemon/host/batch_verifier.h"

namespace emberline {

// Checks proofs on a thread of its own, since a signature can take a small board longer than a radio waits.
class ProofChecker {
public:
    using Done = std::function<void(std::vector<Entry>)>;

    explicit ProofChecker(boost::asio::io_context& loop) : loop_(loop) {}

    // `done` runs on the loop's thread, and at once if no entry needs any arithmetic.
    void check(std::vector<service::Delivery> entries, Done done);
    // Of those checked in this boot.
    [[nodiscard]] const std::optional<Entry>& newest_forged() const { return newest_forged_; }

private:
    void finish(std::vector<service::Delivery> settled, const Done& done);

    boost::asio::io_context& loop_;
    std::optional<Entry> newest_forged_;
    BatchVerifier verifier_;                          // only the checking thread touches it
    std::optional<boost::asio::thread_pool> thread_;  // most relays never need it
};

}  // namespace emberline
