#pragma once

#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <map>
#include <span>

#include "core/service/read/delivery.h"

namespace emberline {

// Does the arithmetic of many proofs at once. It uses several cores, and leaves one to the radio.
class BatchVerifier {
public:
    static constexpr std::size_t remembered_max = 1024;

    // Replaces each entry's check with its Finding, and returns when all are done.
    void settle(std::span<service::Delivery> entries);

private:
    using Findings = std::map<SignatureCheck, Finding>;

    void verify_in_parallel(std::span<const Findings::iterator> fresh);

    // Followers all ask about the same entries, and a pack's entries about one signature.
    Findings remembered_;
    std::deque<Findings::iterator> oldest_first_;
    std::optional<boost::asio::thread_pool> pool_;  // only a long read needs it
};

}  // namespace emberline
