#pragma once

#include <map>
#include <string>
#include <vector>

#include "store/files.h"

namespace emberline {

// What a card holds of each file that is written, beneath a page cache. As on Linux, a sync that fails
// forgets that it had anything to write. Names are taken to be durable at once.
class ForgetfulCard {
public:
    ForgetfulCard() = default;
    ~ForgetfulCard();
    ForgetfulCard(const ForgetfulCard&) = delete;
    ForgetfulCard& operator=(const ForgetfulCard&) = delete;

    void before_write(int descriptor, std::size_t offset, std::size_t size);
    void before_truncation(int descriptor, std::size_t size);
    void sync(int descriptor, bool works);
    // Reads then give what the card holds, but for what is still to be written.
    void drop_from_cache(int descriptor);
    void cut_power();

private:
    struct Content {
        int descriptor = -1;  // keeps the inode from being used again
        std::string saved;
        std::vector<std::pair<std::size_t, std::size_t>> unwritten;  // offsets and sizes
    };

    Content* content_of(int descriptor);

    std::map<std::uint64_t, Content> files_;  // by inode
};

}  // namespace emberline
