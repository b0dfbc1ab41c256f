#include "core/transport/sync/hash_inquiry.h"

#include "core/base/bits.h"

namespace emberline {

namespace {

constexpr std::uint64_t version_limit = std::uint64_t{1} << 48U;

// A question has an even version, and its answer the next.
struct Inquiry {
    LogIndex index = 0;
    std::optional<LogHash> hash;
};

Bytes body_of(const Inquiry& inquiry) {
    BitWriter out;
    out.number(inquiry.index);
    if (inquiry.hash) {
        out.bits(*inquiry.hash, hash_bits);
    }
    return std::move(out).take();
}

std::optional<Inquiry> read_inquiry(const Notice* notice) {
    if (notice == nullptr || notice->version >= version_limit) {
        return std::nullopt;
    }
    BitReader in{notice->body};
    Inquiry inquiry{in.number()};
    if (notice->version % 2 == 1) {
        inquiry.hash = in.bits(hash_bits);
    }
    return in.ok() && body_of(inquiry) == notice->body ? std::optional{inquiry} : std::nullopt;
}

}  // namespace

NoticeKey HashInquiry::key_of(NodeId stray) const {
    return {Topic::log_hash, stray, order_.membership().number};
}

const Notice* HashInquiry::find(NodeId stray) const {
    const auto found = gossip_.notices().find(key_of(stray));
    return found == gossip_.notices().end() ? nullptr : &found->second;
}

void HashInquiry::ask(NodeId stray, LogIndex index) {
    const Notice* const last = find(stray);
    if (const std::optional<Inquiry> asked = read_inquiry(last); !asked || asked->index != index) {
        hear({key_of(stray), last == nullptr ? 0 : (last->version | 1U) + 1, body_of({index})});
    }
}

void HashInquiry::hear(const Notice& notice) {
    const std::optional<Inquiry> inquiry = read_inquiry(&notice);
    if (!inquiry || notice.key != key_of(notice.key.author) || !gossip_.post(notice) || inquiry->hash ||
        !log_.has_entry(inquiry->index)) {
        return;
    }
    if (const std::optional<LogHash> hash = log_.hash_at(inquiry->index)) {
        gossip_.post({notice.key, notice.version + 1, body_of({inquiry->index, hash})});
    }
}

std::optional<LogHash> HashInquiry::hash_at(NodeId stray, LogIndex index) const {
    if (const std::optional<LogHash> own = log_.hash_at(index)) {
        return own;
    }
    const std::optional<Inquiry> inquiry = read_inquiry(find(stray));
    return inquiry && inquiry->index == index ? inquiry->hash : std::nullopt;
}

}  // namespace emberline
