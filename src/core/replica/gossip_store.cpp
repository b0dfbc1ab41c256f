#include "core/replica/gossip_store.h"

#include <xxhash.h>

#include "core/base/require.h"

namespace emberline {

std::uint64_t fingerprint(const Notice& notice) {
    const std::array<std::uint64_t, 4> head{static_cast<std::uint64_t>(notice.key.topic),
                                            static_cast<std::uint64_t>(notice.key.author), notice.key.detail,
                                            notice.version};
    return XXH3_64bits_withSeed(notice.body.data(), notice.body.size(),
                                XXH3_64bits(head.data(), sizeof head));
}

bool GossipStore::post(Notice notice) {
    require(notice.body.size() <= notice_bytes_max, "a notice fits its bound");
    const NoticeKey key = notice.key;
    if (const auto old = notices_.find(key); old != notices_.end() && old->second >= notice) {
        return false;
    }
    retire(key);
    digest_ ^= fingerprint(notice);
    notices_.emplace(key, std::move(notice));
    return true;
}

void GossipStore::retire(const NoticeKey& key) {
    if (const auto old = notices_.find(key); old != notices_.end()) {
        digest_ ^= fingerprint(old->second);
        notices_.erase(old);
    }
}

}  // namespace emberline
