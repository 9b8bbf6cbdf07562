! A solver names its work array at each call. The program releases it once, before it frees it.
program twice
  use polder
  implicit none
  integer, allocatable, target :: work(:)
  type(polder_step) :: step

  call polder_start()
  allocate (work(100000), source=0)
  call solve()
#ifndef CONTROL
  call solve()
#endif
  call polder_release(work)
  deallocate (work)
  step = polder_loop(3)
  do while (polder_next(step))
  end do
  call polder_print(polder_job(), 'done')
  call polder_finish()
contains
  subroutine solve()
    call polder_keep(work)
    step = polder_loop(3)
    do while (polder_next(step))
      work = work + 1
    end do
  end subroutine
end program
