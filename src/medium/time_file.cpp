#include "medium/time_file.h"

#include <fcntl.h>

#include <boost/interprocess/file_mapping.hpp>

#include "bundle/secrets.h"
#include "modem/this_boot.h"

namespace emberline::airlink {

TimeFile::TimeFile(const std::filesystem::path& path) {
    namespace ipc = boost::interprocess;
    try {
        file_.emplace(path, O_RDWR | O_CREAT);
        if (file_->try_lock()) {
            if (file_->read_at(0, sizeof(Content)).size() < sizeof(Content)) {
                file_->write_at_start(std::string(sizeof(Content), '\0'));
            }
            mapping_ = {ipc::file_mapping{path.c_str(), ipc::read_write}, ipc::read_write};
            content_ = static_cast<Content*>(mapping_.get_address());
        }
    } catch (const std::exception&) {
        file_.reset();
    }
    const std::uint64_t boot = std::hash<std::string>{}(this_boot());
    if (content_->boot != boot || content_->count.run < Duration{} ||
        content_->count.run > Duration::max() / 2) {
        *content_ = {boot, {.id = fresh_number()}};
    }
    inherited_ = content_->count.run;
}

TimeCount TimeFile::note(Duration run) {
    content_->count.run = std::max(content_->count.run, inherited_ + run);
    return {content_->count.id, inherited_ + run};
}

}  // namespace emberline::airlink
